//! The target named by `FUZZ_TARGET`, under libFuzzer. Its examples are put in `FUZZ_CORPUS`.

#![no_main]

use std::path::PathBuf;
use std::sync::LazyLock;
use std::{env, fs};

use tidewater_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    let found = TARGETS.iter().find(|target| target.name == name);
    found.unwrap_or_else(|| panic!("the targets are {:?}", TARGETS.map(|target| target.name)))
});

fn write_examples() {
    let corpus =
        PathBuf::from(env::var_os("FUZZ_CORPUS").expect("run this by scripts/campaigns/fuzz"));
    for (number, example) in (TARGET.examples)().iter().enumerate() {
        fs::write(corpus.join(format!("example-{number}")), example).expect("a writable corpus");
    }
}

libfuzzer_sys::fuzz_target!(init: write_examples(), |input: &[u8]| {
    (TARGET.run)(input);
});
