//! How much of a film its viewers have watched.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::spreadsheet::{create_csv_writer, escape_formula, finish_csv};

/// Equal parts of a film, of which players report each one that they have played.
pub const PART_COUNT: usize = 20;

/// The totals of a title's rentals, or of one screener.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audience {
    /// The screener's ticket ID, or `None` for the rentals.
    pub ticket_id: Option<String>,
    /// Browsers that have started the film.
    pub play_count: u64,
    /// Browsers that have played nine tenths of it.
    pub completion_count: u64,
    /// Browsers that have played most of each part.
    pub part_counts: [u64; PART_COUNT],
    /// Plays by their date in UTC, such as `2027-03-01`.
    pub daily_play_counts: BTreeMap<String, u64>,
}

impl Audience {
    /// `labels` are those of the screeners, by ticket ID.
    pub fn get_name(&self, labels: &BTreeMap<String, String>) -> String {
        let Some(id) = &self.ticket_id else { return "Rentals".into() };
        labels.get(id).cloned().unwrap_or_else(|| format!("Link {id}"))
    }
}

/// Returns a row for each audience. `watched_N` counts the part that ends at N% of the film.
pub fn format_audience_csv(
    audiences: &[Audience],
    labels: &BTreeMap<String, String>,
) -> csv::Result<String> {
    let mut writer = create_csv_writer();
    let parts = (1..=PART_COUNT).map(|number| format!("watched_{}", 100 * number / PART_COUNT));
    writer.write_record(
        ["audience", "plays", "completions"].map(String::from).into_iter().chain(parts),
    )?;
    for audience in audiences {
        let mut name = audience.get_name(labels);
        escape_formula(&mut name);
        writer.serialize((
            name,
            audience.play_count,
            audience.completion_count,
            audience.part_counts,
        ))?;
    }
    finish_csv(writer)
}
