//! Chooses the actors that move between shards.
//!
//! The slowest shard sets the pace, and a tab that is filling has ten times the mean load.

/// A difference below this share of the busiest shard's load is left alone.
const TOLERANCE_RATIO: f64 = 0.03;

/// Loads are seconds of recent work.
pub(super) struct ShardSample<A> {
    pub(super) load_s: f64,
    /// The actors that may move, with their parts of `load_s`.
    pub(super) actors: Vec<(A, f64)>,
}

/// Returns each actor that moves, with the index of its new shard.
pub(super) fn plan_moves<A>(mut shards: Vec<ShardSample<A>>) -> Vec<(A, usize)> {
    for shard in &mut shards {
        shard.actors.sort_unstable_by(|left, right| left.1.total_cmp(&right.1));
    }
    let plan_move = || {
        let compare =
            |left: &usize, right: &usize| shards[*left].load_s.total_cmp(&shards[*right].load_s);
        let (from, to) = ((0..shards.len()).max_by(compare)?, (0..shards.len()).min_by(compare)?);
        let difference_s = shards[from].load_s - shards[to].load_s;
        if difference_s <= TOLERANCE_RATIO * shards[from].load_s {
            return None;
        }
        let actors = &mut shards[from].actors;
        let fitting_count = actors.partition_point(|(_, load_s)| *load_s <= difference_s / 2.0);
        let (actor, load_s) = actors.remove(fitting_count.checked_sub(1)?);
        shards[from].load_s -= load_s;
        shards[to].load_s += load_s;
        (load_s > 0.0).then_some((actor, to))
    };
    std::iter::from_fn(plan_move).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_the_busiest_actors_that_reduce_the_difference() {
        let busy = ShardSample { load_s: 10.0, actors: vec![('a', 6.0), ('b', 1.0), ('c', 3.0)] };
        let idle = ShardSample { load_s: 2.0, actors: Vec::new() };
        assert_eq!(plan_moves(vec![busy, idle]), [('c', 1), ('b', 1)]);
    }
}
