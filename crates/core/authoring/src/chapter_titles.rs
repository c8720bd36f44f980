//! The edited titles that the chapters of a new video file take.

use std::collections::BTreeSet;

use blindcast_title::{MAX_SEGMENT_DURATION_MS, Metadata};

#[derive(Clone, Default)]
pub(crate) struct TracedChapter<'a> {
    pub(crate) title: &'a str,
    start_ms: u64,
    /// The titles that edits have replaced since a video file last changed this one.
    replaced_titles: BTreeSet<&'a str>,
}

pub(crate) fn list_chapters(metadata: &Metadata) -> Vec<TracedChapter<'_>> {
    let create_chapter = |index: usize| TracedChapter {
        title: &metadata.chapters[index].title,
        start_ms: metadata.get_chapter_times_ms(index).start,
        ..TracedChapter::default()
    };
    (0..metadata.chapters.len()).map(create_chapter).collect()
}

/// Returns a revision's `chapters` with their replaced titles. `saved` are its predecessor's.
pub(crate) fn trace_revision<'a>(
    saved: &[TracedChapter<'a>],
    mut chapters: Vec<TracedChapter<'a>>,
    is_edit: bool,
) -> Vec<TracedChapter<'a>> {
    let pairs = if is_edit && saved.len() == chapters.len() {
        saved.iter().enumerate().collect()
    } else {
        match_chapters(saved, &chapters, |saved, title| saved.title == title)
    };
    for (index, saved) in pairs {
        chapters[index].replaced_titles.clone_from(&saved.replaced_titles);
        if saved.title != chapters[index].title {
            chapters[index].replaced_titles.insert(saved.title);
        }
    }
    chapters
}

/// Gives each of a video file's `chapters` the title of the `saved` one that has or had its own.
pub(crate) fn apply_edits<'a>(
    saved: &[TracedChapter<'a>],
    mut chapters: Vec<TracedChapter<'a>>,
) -> Vec<TracedChapter<'a>> {
    for (index, saved) in match_chapters(saved, &chapters, has_title) {
        chapters[index].title = saved.title;
    }
    chapters
}

/// Returns whether `chapters` seem older than the edits of `saved`: one has a title that is only
/// a replaced one, or all have titles that the saved chapter at their index has or had.
pub(crate) fn has_outdated_titles(saved: &[TracedChapter], chapters: &[TracedChapter]) -> bool {
    let is_obsolete = |TracedChapter { title, .. }: &TracedChapter| {
        saved.iter().any(|saved| saved.replaced_titles.contains(title))
            && saved.iter().filter(|saved| saved.title == *title).count()
                < chapters.iter().filter(|other| other.title == *title).count()
    };
    chapters.iter().any(is_obsolete)
        || (saved.len() == chapters.len()
            && saved.iter().zip(chapters).all(|(saved, chapter)| has_title(saved, chapter.title)))
}

fn has_title(saved: &TracedChapter, title: &str) -> bool {
    saved.title == title || saved.replaced_titles.contains(title)
}

/// Pairs indices of `chapters` one to one with `saved` chapters for which `has_title` holds.
fn match_chapters<'a, 'b>(
    saved: &'b [TracedChapter<'a>],
    chapters: &[TracedChapter],
    has_title: impl Fn(&TracedChapter, &str) -> bool,
) -> Vec<(usize, &'b TracedChapter<'a>)> {
    let mut candidates = Vec::new();
    for (index, &TracedChapter { title, start_ms, .. }) in chapters.iter().enumerate() {
        // A numbered or repeated title identifies a chapter only together with its time or index.
        let is_distinct = chapters.iter().filter(|other| other.title == title).count() == 1
            && title.rsplit(' ').next().and_then(|word| word.parse().ok()) != Some(index + 1);
        for (saved_index, other) in saved.iter().enumerate() {
            let distance_ms = Some(other.start_ms.abs_diff(start_ms))
                .filter(|distance_ms| *distance_ms <= MAX_SEGMENT_DURATION_MS);
            let is_same_index = saved.len() == chapters.len() && saved_index == index;
            if (is_distinct || distance_ms.is_some() || is_same_index) && has_title(other, title) {
                candidates.push((index, saved_index, distance_ms, is_same_index));
            }
        }
    }
    let mut pairs = Vec::new();
    loop {
        let ranked = candidates.chunk_by(|first, second| first.0 == second.0).flat_map(|group| {
            group.iter().filter_map(|&(index, saved_index, distance_ms, is_same_index)| {
                let is_unique = group.len() == 1;
                let is_current = saved[saved_index].title == chapters[index].title;
                // From the strongest to the weakest evidence. The lowest rank is paired first.
                let rank = (
                    !(is_unique && is_current),
                    distance_ms.unwrap_or(u64::MAX),
                    [!is_unique, !is_same_index, !is_current],
                );
                (is_unique || distance_ms.is_some() || is_same_index || is_current).then_some((
                    rank,
                    index,
                    saved_index,
                ))
            })
        });
        let Some((_, index, saved_index)) = ranked.min() else { return pairs };
        candidates.retain(|candidate| candidate.0 != index && candidate.1 != saved_index);
        pairs.push((index, &saved[saved_index]));
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

    use super::*;

    fn create_chapters<'a>(titles: &[&'a str], shift_ms: u64) -> Vec<TracedChapter<'a>> {
        let starts_ms = (shift_ms..).step_by(600_000);
        let create_chapter =
            |(&title, start_ms)| TracedChapter { title, start_ms, ..TracedChapter::default() };
        titles.iter().zip(starts_ms).map(create_chapter).collect()
    }

    fn list_titles<'a>(chapters: &[TracedChapter<'a>]) -> Vec<&'a str> {
        chapters.iter().map(|chapter| chapter.title).collect()
    }

    #[test]
    fn edit_applies_once_and_only_to_its_chapter() {
        for (titles, shift_ms) in [
            (["A B C", "X A B", "X A B", "X A B"], 0),
            (["A B C", "X A B", "X A C", "X A B"], 0),
            (["A B C", "X A B", "Y A B", "Y A B"], 0),
            (["A B C", "X A B", "X A B C", "X A B C"], 9000),
            (["A B", "B A", "A B", "B A"], 9000),
            (["A B", "B A", "B A", "B A"], 9000),
            (["A A A", "A X A", "A A A", "A X A"], 9000),
            (["A A", "X Y", "A", "A"], 9000),
            (["1 2", "1 X", "1 2", "1 X"], 9000),
            (["1 2", "1 X", "1 2 3", "1 X 3"], 0),
            (["1 2", "1 X", "1 2 3", "1 2 3"], 9000),
        ] {
            let [first, edited, export, expected] =
                titles.map(|text| Vec::from_iter(text.split(' ')));
            let saved =
                trace_revision(&create_chapters(&first, 0), create_chapters(&edited, 0), true);
            let actual = apply_edits(&saved, create_chapters(&export, shift_ms));
            assert_eq!(list_titles(&actual), expected, "{titles:?}");
        }
    }

    #[test]
    fn title_stays_with_its_chapter_through_random_exports() {
        for seed in 0..500 {
            let mut rng = StdRng::seed_from_u64(seed);
            let original = ["A", "B", "C", "D", "E"];
            // An edit can give a chapter the former title of an earlier one.
            let mut unused = ["X", "Y", "Z"];
            let edited = original.map(|title| {
                unused
                    .get_mut(rng.random_range(0..4))
                    .map_or(title, |unused| std::mem::replace(unused, title))
            });
            let mut saved =
                trace_revision(&create_chapters(&original, 0), create_chapters(&edited, 0), true);
            let (mut titles, mut shift_ms) = (Vec::from_iter(original.into_iter().zip(edited)), 0);
            for new_title in ["P", "Q", "R", "S"] {
                if rng.random() {
                    titles.push((new_title, new_title));
                    titles.shuffle(&mut rng);
                    shift_ms += 9000;
                }
                let (outdated, expected): (Vec<_>, Vec<_>) = titles.iter().copied().unzip();
                let export = if rng.random() { &outdated } else { &expected };
                let actual = apply_edits(&saved, create_chapters(export, shift_ms));
                assert_eq!(list_titles(&actual), expected, "seed {seed}, export {export:?}");
                saved = trace_revision(&saved, actual, false);
            }
        }
    }
}
