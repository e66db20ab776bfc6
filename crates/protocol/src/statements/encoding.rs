//! How a block writes its [`Statements`].
//!
//! A busy committee has a thousand different rows, so a row must be short. It has one bit for each
//! signer that no earlier row of its sheet has taken, which is least if the commonest come first.
//! So no bytes can give a signer two rows of one sheet, or a row to anyone else: writing leaves
//! those out.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Row, Sheet, SheetRow, Statements};
use crate::{SignerSet, ValidatorIndex, codec};

#[derive(Debug, thiserror::Error)]
#[error("more sheets and rows than any block may have")]
struct TooManyRows;

impl BorshSerialize for Statements {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.signers, &self.signatures).serialize(writer)?;
        let signers = Vec::from_iter(self.signers.iter());
        write_number(self.sheets.len() as u64, writer)?;
        self.sheets.iter().try_for_each(|sheet| write_sheet(sheet, signers.clone(), writer))
    }
}

impl BorshDeserialize for Statements {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let signers = SignerSet::deserialize_reader(reader)?;
        let signatures = codec::read_list(reader)?;
        let everyone = Vec::from_iter(signers.iter());
        let mut room = Self::MAX_BYTES / Self::BYTES_PER_PART;
        let count = read_part_count(&mut room, reader)?;
        let sheets = codec::read_items(count, || read_sheet(everyone.clone(), &mut room, reader))?;
        Ok(Self { signers, signatures, sheets })
    }
}

impl Sheet {
    /// The bytes that it takes among the statements of `signers`.
    pub fn encoded_size(&self, signers: &SignerSet) -> usize {
        let mut bytes = Vec::new();
        write_sheet(self, signers.iter().collect(), &mut bytes)
            .expect("writing to memory cannot fail");
        bytes.len()
    }
}

fn write_sheet(
    sheet: &Sheet,
    mut left: Vec<ValidatorIndex>,
    writer: &mut impl Write,
) -> io::Result<()> {
    write_items(&sheet.ordered, writer)?;
    write_items(&sheet.others, writer)?;
    let (mut count, mut rows) = (0, Vec::new());
    for (signers, row) in &sheet.rows {
        let (start, left_count, mut place) = (rows.len(), left.len(), 0);
        rows.resize(start + left_count.div_ceil(8), 0);
        left.retain(|&signer| {
            let is_taken = signers.contains(signer);
            rows[start + place / 8] |= u8::from(is_taken) << (place % 8);
            place += 1;
            !is_taken
        });
        if left.len() == left_count {
            rows.truncate(start);
            continue;
        }
        count += 1;
        match row {
            SheetRow::Open(0) => {
                (0_u8, Row::new(ValidatorIndex(0), []).digest()).serialize(&mut rows)
            }
            SheetRow::Open(bits) => write_number(*bits, &mut rows),
            SheetRow::Folded(digest) => (0_u8, digest).serialize(&mut rows),
        }?;
    }
    write_number(count, writer)?;
    writer.write_all(&rows)
}

fn read_sheet(
    mut left: Vec<ValidatorIndex>,
    room: &mut usize,
    reader: &mut impl Read,
) -> io::Result<Sheet> {
    let (ordered, others) = (read_items(reader)?, read_items(reader)?);
    let mut bitmap = Vec::new();
    let rows = codec::read_items(read_part_count(room, reader)?, || {
        bitmap.resize(left.len().div_ceil(8), 0);
        reader.read_exact(&mut bitmap)?;
        let mut bits = bitmap.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1));
        let signers: SignerSet = left.extract_if(.., |_| bits.next() == Some(true)).collect();
        if signers.is_empty() || bits.any(|is_set| is_set) {
            return Err(codec::second_encoding());
        }
        match read_number(reader)? {
            0 => Ok((signers, SheetRow::Folded(BorshDeserialize::deserialize_reader(reader)?))),
            bits => Ok((signers, SheetRow::Open(bits))),
        }
    })?;
    Ok(Sheet { ordered, others, rows })
}

fn write_items(items: &[impl BorshSerialize], writer: &mut impl Write) -> io::Result<()> {
    write_number(items.len() as u64, writer)?;
    items.iter().try_for_each(|item| item.serialize(writer))
}

fn read_items<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Vec<T>> {
    let count = read_number(reader)?.try_into().map_err(codec::invalid)?;
    codec::read_items(count, || T::deserialize_reader(reader))
}

/// Sheets and rows take far more memory than bytes, so they are counted before they are read.
fn read_part_count(room: &mut usize, reader: &mut impl Read) -> io::Result<usize> {
    let count = read_number(reader)?.try_into().map_err(codec::invalid)?;
    *room = room.checked_sub(count).ok_or_else(|| codec::invalid(TooManyRows))?;
    Ok(count)
}

/// Unsigned LEB128.
fn write_number(mut number: u64, writer: &mut impl Write) -> io::Result<()> {
    while number >= 0x80 {
        writer.write_all(&[number as u8 | 0x80])?;
        number >>= 7;
    }
    writer.write_all(&[number as u8])
}

/// Takes only the shortest form.
fn read_number(reader: &mut impl Read) -> io::Result<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = u8::deserialize_reader(reader)?;
        let digit = u64::from(byte & 0x7f);
        if digit << shift >> shift != digit || (byte == 0 && shift > 0) {
            break;
        }
        number |= digit << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(codec::second_encoding())
}
