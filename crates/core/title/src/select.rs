//! Turns the track names and chapter numbers that people use into the scope of a grant.

use blindcast_format::TrackIndex;
use blindcast_keys::TrackSelection;

use crate::Metadata;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SelectError {
    #[error("the title has no track {selector:?}: its tracks are {names}")]
    UnknownTrack { selector: String, names: String },
    #[error("the title has no chapter {number}: it has {count}, numbered from 1")]
    UnknownChapter { number: usize, count: usize },
}

impl Metadata {
    /// Returns the tracks that match any of `selectors`, or all tracks if there is no selector.
    pub fn select_tracks(&self, selectors: &[String]) -> Result<Vec<TrackIndex>, SelectError> {
        let is_unknown =
            |selector: &&String| !self.tracks.iter().any(|track| track.matches_selector(selector));
        if let Some(selector) = selectors.iter().find(is_unknown) {
            let names: Vec<_> = self.tracks.iter().map(|track| &*track.name).collect();
            let (selector, names) = (selector.clone(), names.join(", "));
            return Err(SelectError::UnknownTrack { selector, names });
        }
        let selected = self.iter_tracks().filter(|(_, track)| {
            selectors.is_empty() || selectors.iter().any(|text| track.matches_selector(text))
        });
        Ok(selected.map(|(index, _)| index).collect())
    }

    /// Selects chapters, numbered from 1, of tracks. An empty list selects all of them.
    pub fn select_grant(
        &self,
        selectors: &[String],
        chapter_numbers: &[usize],
    ) -> Result<Vec<TrackSelection>, SelectError> {
        let count = self.chapters.len();
        if let Some(&number) = chapter_numbers.iter().find(|number| !(1..=count).contains(number)) {
            return Err(SelectError::UnknownChapter { number, count });
        }
        let range_indices = (!chapter_numbers.is_empty())
            .then(|| chapter_numbers.iter().map(|number| number - 1).collect());
        let selections = self.select_tracks(selectors)?.into_iter().map(|track| TrackSelection {
            track,
            name: self.tracks[usize::from(track.0)].name.clone(),
            range_indices: range_indices.clone(),
        });
        Ok(selections.collect())
    }
}

#[cfg(test)]
mod tests {
    use crate::metadata::tests::create_metadata;

    #[test]
    fn selects_renditions_with_video_and_names_unknown_values() {
        let metadata = create_metadata();
        let selections = metadata.select_grant(&["video".into()], &[2]).unwrap();
        let names: Vec<_> = selections.iter().map(|selection| &*selection.name).collect();
        assert_eq!(names, ["video", "video:360p"]);
        assert_eq!(selections[0].range_indices, Some(vec![1]));
        let error = metadata.select_grant(&["subtitle:de".into()], &[]).unwrap_err();
        assert!(error.to_string().ends_with("video, video:360p, audio, subtitle:fr"));
        assert!(metadata.select_grant(&[], &[0]).is_err());
        assert!(metadata.select_grant(&[], &[3]).is_err());
    }
}
