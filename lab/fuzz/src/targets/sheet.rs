//! The CSV file of `tidewater pay-file`. Each `@` stands for an address, since those have checksums.
//!
//! If the file is accepted, no line that begins with an address was passed over, and no reference
//! comes twice.

use std::collections::HashSet;

use tidewater_sheet::Layout;

use super::orders::NETWORK;

pub fn examples() -> Vec<Vec<u8>> {
    let files = [
        "to,amount,reference\n@,1.25,INV-1\n@,\"1,250.50\",000123\n@,3,12345678901234567\n",
        "Payroll\n\nto,amount,memo,reference\n@,1.5,\"two\nlines\",2-Jan\n@,2.5,x,2027-01-05 10:30\n",
        "\u{feff}Reference;To;Amount;Currency\r\n1.2.2027;@:007-84;1 250,50;mxn\r\n12E3;@;7;USD",
    ];
    files.map(Vec::from).into()
}

pub fn run(input: &[u8]) -> bool {
    let address = NETWORK.wallet(1).to_string();
    let file = Vec::from_iter(input.split(|&byte| byte == b'@')).join(address.as_bytes());
    let mut layout = Layout::default();
    layout.currency = Some(tidewater_protocol::Currency::USD);
    let read = layout.read(&file, NETWORK.wallet(0), &NETWORK.committee);
    let Ok(rows) = read else { return false };

    let references = HashSet::<_>::from_iter(rows.iter().map(|row| row.instruction.reference));
    assert_eq!(references.len(), rows.len(), "a reference comes twice");
    if !input.iter().any(|byte| b";\t|\r".contains(byte)) {
        for (number, line) in (1..).zip(input.split(|&byte| byte == b'\n')) {
            let is_paid = rows.iter().any(|row| row.line == number);
            assert!(is_paid || !line.starts_with(b"@,"), "line {number} was passed over");
        }
    }
    true
}
