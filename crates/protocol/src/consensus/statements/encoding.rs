//! How a block writes its [`Statements`].
//!
//! A busy committee has a thousand different rows, so a row must be short. It has one bit for each
//! signer that no earlier row of its sheet has taken, which is least if the commonest come first.
//! So no bytes can give a signer two rows of one sheet, or a row to anyone else: writing leaves
//! those out.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Outline, Row, Sheet, SheetRow, Statements};
use crate::{BatchHeader, Digest, SignerSet, ValidatorIndex, codec};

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
        let mut sheets = SheetReader::new(reader, &signers);
        let sheets = codec::read_items(sheets.part_count()?, || {
            let mut left = everyone.clone();
            let (ordered, others) = sheets.batches()?;
            let rows = sheets.rows(|bitmap, row| {
                let mut bits =
                    bitmap.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1));
                (left.extract_if(.., |_| bits.next() == Some(1)).collect(), row)
            })?;
            Ok(Sheet { ordered, others, rows })
        })?;
        Ok(Self { signers, signatures, sheets })
    }
}

/// It takes the same bytes as [`Statements`] do.
impl BorshDeserialize for Outline {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let signers = SignerSet::deserialize_reader(reader)?;
        let mut outline = Self { signatures: codec::read_list(reader)?, ..Self::default() };
        let mut sheets = SheetReader::new(reader, &signers);
        outline.sheet_count = sheets.part_count()?;
        for _ in 0..outline.sheet_count {
            let (ordered, others) = sheets.batches()?;
            outline.most_batches = outline.most_batches.max(ordered.len() + others.len());
            outline.ordered.extend(ordered);
            outline.row_count += sheets.rows(|_, _| ())?.len();
            outline.most_signers = outline.most_signers.max(sheets.taken_count);
        }
        Ok(outline)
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

/// Refuses all that is malformed. For that it needs only to count signers, which is quick.
struct SheetReader<'a, R> {
    reader: &'a mut R,
    signer_count: usize,
    /// How many of them have a row in the latest sheet.
    taken_count: usize,
    /// How many more sheets and rows there may be.
    room: usize,
    bitmap: Vec<u8>,
}

impl<'a, R: Read> SheetReader<'a, R> {
    fn new(reader: &'a mut R, signers: &SignerSet) -> Self {
        let (signer_count, room) =
            (signers.len(), Statements::MAX_BYTES / Statements::BYTES_PER_PART);
        Self {
            reader,
            signer_count,
            taken_count: 0,
            room,
            bitmap: vec![0; signer_count.div_ceil(8)],
        }
    }

    /// Sheets and rows take far more memory than bytes, so they are counted before they are read.
    fn part_count(&mut self) -> io::Result<usize> {
        let count = read_number(self.reader)?.try_into().map_err(codec::invalid)?;
        self.room = self.room.checked_sub(count).ok_or_else(|| codec::invalid(TooManyRows))?;
        Ok(count)
    }

    fn batches(&mut self) -> io::Result<(Vec<BatchHeader>, Vec<Digest>)> {
        Ok((read_items(self.reader)?, read_items(self.reader)?))
    }

    /// `keep` is shown each row, and a bit for each signer that had none yet.
    fn rows<T>(&mut self, mut keep: impl FnMut(&[u8], SheetRow) -> T) -> io::Result<Vec<T>> {
        self.taken_count = 0;
        codec::read_items(self.part_count()?, || {
            let left_count = self.signer_count - self.taken_count;
            let bitmap = &mut self.bitmap[..left_count.div_ceil(8)];
            self.reader.read_exact(bitmap)?;
            let count: usize = bitmap.iter().map(|byte| byte.count_ones() as usize).sum();
            let padding = bitmap.get(left_count / 8).map_or(0, |last| last >> (left_count % 8));
            if count == 0 || padding != 0 {
                return Err(codec::second_encoding());
            }
            self.taken_count += count;
            let row = match read_number(self.reader)? {
                0 => SheetRow::Folded(BorshDeserialize::deserialize_reader(self.reader)?),
                bits => SheetRow::Open(bits),
            };
            Ok(keep(bitmap, row))
        })
    }
}

fn write_items(items: &[impl BorshSerialize], writer: &mut impl Write) -> io::Result<()> {
    write_number(items.len() as u64, writer)?;
    items.iter().try_for_each(|item| item.serialize(writer))
}

fn read_items<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<Vec<T>> {
    let count = read_number(reader)?.try_into().map_err(codec::invalid)?;
    codec::read_items(count, || T::deserialize_reader(reader))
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
