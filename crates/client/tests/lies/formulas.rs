//! A stranger's memo stays text in a spreadsheet. The other SDKs have the same cases.

use std::collections::HashMap;

#[test]
fn no_cell_is_a_formula() {
    let cases: Vec<HashMap<String, String>> =
        serde_json::from_str(include_str!("../../../../sdk/formulas.json")).unwrap();
    for case in cases {
        assert_eq!(tidewater_client::harmless_cell(&case["text"]), case["cell"]);
    }
}
