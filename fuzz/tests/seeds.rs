//! A seed that its decoder rejects would leave a target fuzzing only the first check.

use blindcast_fuzz::TARGETS;

#[test]
fn every_target_accepts_its_seeds_and_rejects_other_input() {
    for target in TARGETS {
        for (index, seed) in (target.create_seeds)().iter().enumerate() {
            assert!((target.check_input)(seed), "{} rejects seed {index}", target.name);
        }
        assert!(!(target.check_input)(b"9:9 --> \xff\n"), "{} accepts anything", target.name);
    }
}
