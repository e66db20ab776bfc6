//! A transfer's reference, as people write and read it (sdk/README.md).

use std::ops::Deref;

use icu_normalizer::ComposingNormalizerBorrowed;

use crate::{Digest, Reference, Transfer};

/// Where the hyphens of a UUID stand.
const HYPHENS: [usize; 4] = [8, 13, 18, 23];
/// What the bytes from 0x80 to 0x9f mean in Windows-1252. The others are as in Latin-1.
const WINDOWS_1252: &str = "€\u{81}‚ƒ„…†‡ˆ‰Š‹Œ\u{8d}Ž\u{8f}\u{90}‘’“”•–—˜™š›œ\u{9d}žŸ";
/// Pairs of these are valid UTF-8 by chance, in Czech and Slovak words such as `VÝŠKU`.
const CZECH_AND_SLOVAK: &str = "ÉÍÓÔÚÝŠŽšž";

impl Reference {
    /// Why [`Self::from_text`] refuses a text, for people.
    pub const FAULTS: &str = "it is empty, has a space at one end or a lost, misread or invisible character, or is not in NFC";

    /// From a UETR, an invoice number or any other text. `None` if the text is empty, or looks
    /// just like another: a second spelling of a reference would be paid again.
    pub fn from_text(text: &str) -> Option<Self> {
        if text.trim_matches(' ') != text
            || text.contains(is_invisible)
            || is_misread(text)
            || !ComposingNormalizerBorrowed::new_nfc().is_normalized(text)
        {
            return None;
        }
        if let Some(uuid) = Self::from_uuid(text) {
            return Some(uuid);
        }
        let mut bytes = [0; 16];
        match bytes.get_mut(..text.len()) {
            Some(start) => start.copy_from_slice(text.as_bytes()),
            None => bytes.copy_from_slice(&Digest::sha256(text.as_bytes()).0[..16]),
        }
        (!text.is_empty()).then_some(Self(bytes))
    }

    fn from_uuid(text: &str) -> Option<Self> {
        let hyphens: Vec<_> = text.match_indices('-').map(|(place, _)| place).collect();
        (hyphens.is_empty() || hyphens == HYPHENS).then(|| text.replace('-', "").parse().ok())?
    }

    /// What a transfer under the reference of this text carries, so that readers can show it. That is
    /// nothing if the 16 bytes show it, or if it is too long.
    pub fn text_to_carry(text: &str) -> &[u8] {
        let is_shown = text.len() <= size_of::<Self>() && text.is_ascii();
        let is_needless = is_shown || Self::from_uuid(text).is_some();
        if is_needless || text.len() > Transfer::MAX_TEXT_BYTES { &[] } else { text.as_bytes() }
    }

    /// The text that it was made from, where it holds that text, and otherwise a UUID.
    pub fn to_text(self) -> String {
        let text = str::from_utf8(&self.0).unwrap_or_default().trim_end_matches('\0');
        if !text.is_empty() && text.bytes().all(|byte| (b' '..=b'~').contains(&byte)) {
            return text.into();
        }
        let mut uuid = self.to_string();
        HYPHENS.into_iter().for_each(|place| uuid.insert(place, '-'));
        uuid
    }
}

impl<B: Deref<Target = [u8]>> Transfer<B> {
    /// Its reference, for people. Anyone can sign any [text](Self::text), so that is shown only if it gives the reference.
    pub fn reference_text(&self) -> String {
        let (reference, text) = (self.reference(), str::from_utf8(self.text()).ok());
        let text = text.filter(|text| Reference::from_text(text) == Some(reference));
        text.map_or_else(|| reference.to_text(), str::to_owned)
    }
}

/// Whether it is UTF-8 that was read as Windows-1252, which has every letter of Latin-1.
fn is_misread(text: &str) -> bool {
    let listed = |character| (0x80..).zip(WINDOWS_1252.chars()).find(|(_, it)| *it == character);
    let byte = |character| u8::try_from(character).ok().or(listed(character).map(|it| it.0));
    let bytes: Option<Vec<u8>> = text.chars().map(byte).collect();
    let is_telling = |it: char| !it.is_ascii() && !CZECH_AND_SLOVAK.contains(it);
    text.contains(is_telling) && bytes.is_some_and(|bytes| str::from_utf8(&bytes).is_ok())
}

/// Control characters, marks that are not drawn, and all white space but the plain space. The list is
/// fixed (sdk/README.md), since each language has its own idea of white space. It includes U+FFFD,
/// which stands for a character that was lost in decoding.
fn is_invisible(character: char) -> bool {
    matches!(
        u32::from(character),
        0..=0x1f | 0x7f..=0xa0 | 0xad | 0x34f | 0x61c | 0x115f | 0x1160 | 0x1680 | 0x17b4 | 0x17b5
            | 0x180b..=0x180f | 0x2000..=0x200f | 0x2028..=0x202f | 0x205f..=0x206f | 0x3000 | 0x3164
            | 0xfe00..=0xfe0f | 0xfeff | 0xffa0 | 0xfff0..=0xffff | 0x1bca0..=0x1bca3
            | 0x1d173..=0x1d17a | 0xe0000..=0xe0fff
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_has_one_spelling() {
        assert!(["a\u{f1}o", "INV 42"].iter().all(|text| Reference::from_text(text).is_some()));
        let inside = ["an\u{303}o", "\u{212b}-1", "INV\u{a0}42", "INV\u{200b}-42", "INV\t42"];
        let last = ["INV-42 ", "INV-42\u{ad}", "INV-42\u{fe0f}", "INV-42\u{e0020}"];
        let rare = ["a\u{fffd}\u{fffd}o", "INV\u{fff9}", "INV\u{1bca0}", "INV\u{1d173}"];
        for text in inside.into_iter().chain(last).chain(rare) {
            assert_eq!(Reference::from_text(text), None, "{text:?}");
        }
    }

    #[test]
    fn a_reference_that_was_read_as_latin_1_or_windows_1252_is_refused() {
        for text in ["aÃ±o", "AÃ‘O", "5â‚¬", "è«‹æ±‚", "ðŸ’¶"] {
            assert_eq!(Reference::from_text(text), None, "{text}");
        }
        for text in ["AÑO", "5€", "請求", "SÃO", "Nº 5", "É–é", "É–Č", "à¡"] {
            assert!(Reference::from_text(text).is_some(), "{text}");
        }
    }

    /// The last two are Ď and Úžas when they have been misread.
    #[test]
    fn czech_and_slovak_words_are_not_taken_for_misread() {
        for text in ["VÝŠKU", "TÉŽ", "NÍŽE", "MÔŽE", "RÓŽA", "Úžas", "Úšklebek"] {
            assert!(Reference::from_text(text).is_some(), "{text}");
        }
        for text in ["ÄŽ", "ÃšÅ¾as"] {
            assert_eq!(Reference::from_text(text), None, "{text}");
        }
    }
}
