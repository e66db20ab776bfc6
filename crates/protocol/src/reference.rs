//! A transfer's reference, as people write and read it (docs/formats.md).

use crate::{Digest, Reference};

/// Where the hyphens of a UUID stand.
const HYPHENS: [usize; 4] = [8, 13, 18, 23];

impl Reference {
    /// From a UETR, an invoice number or any other text. `None` if the text is empty, or has an
    /// invisible character at either end: a second spelling of a reference would be paid again.
    pub fn from_text(text: &str) -> Option<Self> {
        if text.starts_with(is_invisible) || text.ends_with(is_invisible) {
            return None;
        }
        let hyphens: Vec<_> = text.match_indices('-').map(|(place, _)| place).collect();
        if (hyphens.is_empty() || hyphens == HYPHENS)
            && let Ok(uuid) = text.replace('-', "").parse()
        {
            return Some(uuid);
        }
        let mut bytes = [0; 16];
        match bytes.get_mut(..text.len()) {
            Some(start) => start.copy_from_slice(text.as_bytes()),
            None => bytes.copy_from_slice(&Digest::sha256(text.as_bytes()).0[..16]),
        }
        (!text.is_empty()).then_some(Self(bytes))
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

/// White space, control characters and the byte order mark. The list is fixed (docs/formats.md),
/// since each language has its own idea of white space.
fn is_invisible(character: char) -> bool {
    matches!(
        u32::from(character),
        0..=0x20 | 0x7f..=0xa0 | 0x1680 | 0x2000..=0x200f | 0x2028..=0x202f | 0x205f..=0x206f | 0x3000 | 0xfeff
    )
}
