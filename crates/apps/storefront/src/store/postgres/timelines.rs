//! Tells a promoted standby from a former primary that has returned (journal/one-acting-database.md).
//!
//! Both accept writes. A process starts with the one that a storefront has used last, and never takes
//! a lower timeline than it has had. Each promotion starts a higher one.

use std::{
    cmp::Reverse,
    fs::Permissions,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use blindcast_process::files::{read_json, write_file_with};
use serde::{Deserialize, Serialize};

use crate::error::{ApiError, ApiResult};

const FILE_NAME: &str = "postgres-timeline-v1.json";

/// The system identifier and the timeline, or NULL on a standby. A WAL file's name starts with its timeline.
pub(super) const TIMELINE_SQL: &str = "CASE WHEN NOT pg_is_in_recovery() THEN concat_ws(' ',
    (SELECT system_identifier FROM pg_control_system()), left(pg_walfile_name(pg_current_wal_lsn()), 8)) END";

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Timeline {
    /// Shared by a primary and its standbys.
    system_id: i64,
    number: u32,
}

impl Timeline {
    /// `text` starts with a value of [`TIMELINE_SQL`].
    pub(super) fn from_text(text: &str) -> Option<Self> {
        let mut words = text.split(' ');
        let (system_id, number) = (words.next()?, words.next()?);
        Some(Self {
            system_id: system_id.parse().ok()?,
            number: u32::from_str_radix(number, 16).ok()?,
        })
    }
}

/// The time of a storefront's latest use of the database, or no row for a read-only copy. Schema version 7
/// has no `superseded_at`.
pub(super) const USE_SQL: &str = "SET LOCAL lock_timeout = '1s';
    SELECT greatest(heartbeat_at, (SELECT max(renewed_at) FROM leases), 0)
    FROM clock WHERE to_jsonb(clock) ->> 'superseded_at' IS NULL";

/// Orders hosts by their latest use. Of two that nobody has used since a promotion, the primary has all data.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct HostRank {
    used_at: Option<u64>,
    number: Reverse<u32>,
}

impl HostRank {
    /// A host whose tables are locked is in use now.
    pub(super) const LOCKED: Self = Self { used_at: Some(u64::MAX), number: Reverse(0) };

    /// `row` is the result of [`USE_SQL`], or empty.
    pub(super) fn from_row(row: &[String], timeline: Timeline) -> Self {
        Self {
            used_at: row.first().and_then(|text| text.parse().ok()),
            number: Reverse(timeline.number),
        }
    }
}

fn is_later(timeline: Option<Timeline>, other: Option<Timeline>) -> bool {
    (timeline.zip(other)).is_some_and(|(first, second)| {
        first.system_id == second.system_id && first.number > second.number
    })
}

/// The timeline of the latest connection. A file keeps it for the next process, which may start
/// while only a former primary answers.
#[derive(Default)]
pub(super) struct TimelineRecord {
    latest: Option<Timeline>,
    /// `latest` is not only the file's.
    pub(super) has_connected: bool,
    /// `None` in a command, whose choice must not bind the storefront.
    path: Option<PathBuf>,
}

impl TimelineRecord {
    pub(super) fn load_from(directory: &Path, is_instance: bool) -> Self {
        let path = directory.join(FILE_NAME);
        Self { latest: read_json(&path).ok(), path: is_instance.then_some(path), ..Self::default() }
    }

    pub(super) fn check_timeline(&self, timeline: Option<Timeline>) -> ApiResult<()> {
        match timeline.zip(self.latest).filter(|_| is_later(self.latest, timeline)) {
            None => Ok(()),
            Some((own, latest)) => Err(ApiError::Storage(format!(
                "a host is a former primary, with timeline {} instead of {}: start the current one, or to \
                 use this one's data, delete {FILE_NAME} in --data-dir and restart",
                own.number, latest.number
            ))),
        }
    }

    /// Records the choice of a host with `timeline`, unless that has become outdated meanwhile.
    pub(super) fn adopt_timeline(&mut self, timeline: Option<Timeline>) -> ApiResult<()> {
        self.check_timeline(timeline)?;
        self.has_connected = true;
        let Some(timeline) = timeline.filter(|_| timeline != self.latest) else { return Ok(()) };
        self.latest = Some(timeline);
        let save = |path| {
            write_file_with(path, |file| {
                // Another user may run the commands that read it.
                file.as_file().set_permissions(Permissions::from_mode(0o644))?;
                Ok(serde_json::to_writer(file, &timeline)?)
            })
        };
        if let Some(Err(error)) = self.path.as_deref().map(save) {
            tracing::warn!("{error:#}");
        }
        Ok(())
    }
}
