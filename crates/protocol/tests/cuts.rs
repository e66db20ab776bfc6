//! The cut rule, the ranges over cuts, and the parameters that version 2 added.

use std::convert::Infallible;

use tidewater_protocol::AddedParameter::{CutBytes, CutIntervalMs, CutWeight};
use tidewater_protocol::*;

#[test]
fn a_range_has_the_root_and_the_paths_of_the_tree_over_its_leaves() {
    let leaves: Vec<_> = (0..70u8).map(|it| Digest::sha256(&[it])).collect();
    let (mut peaks, mut nodes) = (Peaks::default(), Vec::new());
    for count in 1..=leaves.len() {
        nodes.extend(peaks.push(leaves[count - 1]));
        let read = |node: RangeNode| Ok::<_, Infallible>(nodes[node.index() as usize]);
        let tree = MerkleTree::new(leaves[..count].to_vec());
        assert_eq!(peaks.root(), tree.root());
        assert_eq!(RangeNode::count_for(count as u64), nodes.len() as u64);
        assert_eq!(Peaks::read(count as u64, read).unwrap(), peaks);
        assert_eq!(codec::decode::<Peaks>(&codec::encode(&peaks)).unwrap(), peaks);
        for leaf in 0..count {
            let mut path = MerklePath::default();
            peaks.extend_path(&mut path, leaf as u64, read).unwrap();
            assert_eq!(path, tree.path(leaf));
        }
    }
}

fn block(time_s: u64, batches: &[(u32, u32)]) -> Block {
    let header = BlockHeader {
        timestamp: Timestamp(time_s * 1_000_000),
        ..borsh::BorshDeserialize::deserialize(&mut &[0; 200][..]).unwrap()
    };
    let certificate = |&(size_bytes, weight): &(u32, u32)| Certified {
        statement: BatchHeader { size_bytes, weight, ..codec::decode(&[0; 82]).unwrap() },
        signers: SignerSet::default(),
        signature: Signature([0; 96]),
    };
    Block::new(header, batches.iter().map(certificate).collect())
}

/// The places of the blocks that end a cut.
fn cuts(parameters: &Parameters, blocks: impl Iterator<Item = Block>) -> Vec<usize> {
    let mut meter = CutMeter::default();
    let ends = blocks.enumerate().filter(|(_, block)| meter.add(block, parameters, false));
    ends.map(|(place, _)| place).collect()
}

#[test]
fn z1_each_limit_ends_a_cut() {
    let usual = Parameters::for_committee_of(4);
    assert_eq!(cuts(&usual, (0..9).map(|_| block(1, &[(32 << 20, 1); 2]))), [3, 7]);
    assert_eq!(cuts(&usual, (0..11).map(|_| block(1, &[(1, 100_000)]))), [4, 9]);
    assert_eq!(cuts(&usual, (0..20).map(|it| block(1_800_000_000 + 60 * it, &[]))), [8, 17]);
    assert!(CutMeter::default().add(&block(1, &[]), &usual, true));

    let three_empty_blocks = 3 * codec::encoded_size(&block(1, &[])) as u64;
    let small = usual.with(CutBytes, three_empty_blocks);
    assert_eq!(cuts(&small, (0..7).map(|_| block(1, &[]))), [2, 5]);
}

#[test]
fn added_parameters_are_in_the_bytes_and_the_json_only_when_they_are_set() {
    let mut all = AddedParameter::ALL.to_vec();
    assert!(all.is_sorted());
    for code in ["USD", "MXN"].map(|it| it.parse().unwrap()) {
        all.extend([AddedParameter::IssuerOpens(code), AddedParameter::IssuerSeizes(code)]);
    }
    all.sort();
    assert!(all.iter().map(ToString::to_string).is_sorted());
    assert!(all.iter().all(|it| it.to_string().parse().ok() == Some(*it)));
    let usual = Parameters::for_committee_of(4);
    let small = usual.clone().with(CutWeight, 7).with(CutIntervalMs, 9);
    for (parameters, fields, size_bytes) in [(usual, 12, 68), (small, 14, 125)] {
        let json = serde_json::to_value(&parameters).unwrap();
        assert_eq!(json.as_object().unwrap().len(), fields);
        assert_eq!(serde_json::from_value::<Parameters>(json).unwrap(), parameters);

        let changes = vec![Change::SetParameters(parameters.clone()), Change::RaiseVersion(3)];
        let amendment =
            Amendment { number: 1, previous: Digest::default(), expiry: Timestamp(1), changes };
        assert_eq!(codec::decode::<Amendment>(&codec::encode(&amendment)).unwrap(), amendment);

        let configuration =
            Configuration { version: 2, parameters, currencies: vec![], validators: vec![] };
        let bytes = codec::encode(&configuration);
        assert_eq!(bytes.len(), size_bytes);
        assert_eq!(codec::decode::<Configuration>(&bytes).unwrap(), configuration);
    }
}

#[test]
fn a_mistyped_parameter_is_refused() {
    let mut json = serde_json::to_value(Parameters::for_committee_of(4)).unwrap();
    json["cut_wieght"] = 7.into();
    let error = serde_json::from_value::<Parameters>(json).unwrap_err();
    assert!(error.to_string().contains("unknown field `cut_wieght`"), "{error}");
}

#[test]
fn a_cut_has_a_fixed_size() {
    assert!(codec::decode::<Cut>(&[7; Cut::SIZE_BYTES]).is_ok());
}
