//! The threads that each run one ffmpeg process at a time. Their number never changes a result.

use std::io;

use rayon::{ThreadPool, ThreadPoolBuilder};

/// Concurrent encoder processes. One that encodes 1080p and its renditions takes about 500 MB.
const MAX_PROCESS_COUNT: usize = 16;

pub(crate) fn create_pool(process_count: usize) -> io::Result<ThreadPool> {
    let builder = ThreadPoolBuilder::new().num_threads(process_count.min(MAX_PROCESS_COUNT));
    builder.build().map_err(io::Error::other)
}

/// Returns how many of `span_count` equal spans to encode at a time. The spans of a last round that
/// would leave cores idle join the earlier rounds, if that takes at most half as much memory again.
pub(crate) fn choose_process_count(span_count: usize, core_count: usize) -> usize {
    let process_count = span_count.div_ceil((span_count / core_count).max(1));
    if (core_count..=core_count * 3 / 2).contains(&process_count) {
        process_count
    } else {
        core_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn avoids_a_last_round_with_few_spans() {
        let span_counts = [1, 4, 5, 6, 7, 8, 9, 13];
        assert_eq!(
            span_counts.map(|count| choose_process_count(count, 4)),
            [4, 4, 5, 6, 4, 4, 5, 5]
        );
        assert_eq!(choose_process_count(3, 1), 1);
    }
}
