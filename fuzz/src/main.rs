//! Runs the target that `FUZZ_TARGET` names: under libFuzzer, or else once for each file argument.

#![cfg_attr(feature = "libfuzzer", no_main)]

use std::{env, fs, sync::LazyLock};

use blindcast_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("FUZZ_TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| {
        eprintln!("unknown FUZZ_TARGET {name:?}: expected one of");
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        std::process::exit(2)
    })
});

#[cfg(feature = "libfuzzer")]
libfuzzer_sys::fuzz_target!(
    init: {
        let seeds = (TARGET.create_seeds)();
        if let Ok(corpus_directory) = env::var("FUZZ_CORPUS") {
            for (index, seed) in seeds.iter().enumerate() {
                fs::write(format!("{corpus_directory}/seed-{index}"), seed).unwrap();
            }
        }
    },
    |input: &[u8]| {
        (TARGET.check_input)(input);
    }
);

#[cfg(not(feature = "libfuzzer"))]
fn main() -> std::io::Result<()> {
    for path in env::args().skip(1) {
        let is_accepted = (TARGET.check_input)(&fs::read(&path)?);
        println!("{path}: {}", if is_accepted { "accepted" } else { "rejected" });
    }
    Ok(())
}
