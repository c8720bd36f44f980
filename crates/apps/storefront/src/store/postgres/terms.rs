//! Chooses among the PostgreSQL hosts that accept writes (journal/one-acting-database.md).
//!
//! Each failover or restore that a process with several hosts completes starts a *term*, which the
//! database stores. The invariants:
//!
//! - An instance runs transactions only in the highest term that it has seen.
//! - A host that accepts writes while the one in use still commits is *discarded*: it lacks those
//!   commits, so no process takes it again, whichever hosts answer.
//! - If that does not single out a host that has every rental, none is used.

use std::{
    fs::Permissions,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use blindcast_process::files::{read_json, write_file_with};
use serde::{Deserialize, Serialize};

use super::rollback::ORIGIN_SQL;
use crate::error::{ApiError, ApiResult};

const FILE_NAME: &str = "postgres-timeline-v1.json";

pub(super) const DISCARDED_TERM: i64 = -1;

/// Precedes each write of the term by anything but an instance of that host, which may have schema version 7.
pub(super) const ADD_TERM_SQL: &str =
    "ALTER TABLE schema_version ADD IF NOT EXISTS term BIGINT NOT NULL DEFAULT 0";

const LATEST_RENTAL_SQL: &str =
    "coalesce((SELECT created_at * 1000 FROM rentals ORDER BY id DESC LIMIT 1), 0)";

/// Returns the query for a [`HostState`] in JSON. Schema version 7 has neither a term nor an origin.
pub(super) fn format_state_sql() -> String {
    format!(
        "SELECT (to_jsonb(schema_version) || jsonb_build_object(
            'server_start', pg_postmaster_start_time(), 'sold_at_ms', {LATEST_RENTAL_SQL},
            'is_used', coalesce(to_jsonb(schema_version) ->> 'origin' = {ORIGIN_SQL}, TRUE)))::text
        FROM schema_version"
    )
}

/// The column of `schema_version` that has its term.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Term {
    /// The Unix time in milliseconds of its start, unless a clock has been wrong.
    pub(super) term: i64,
}

/// What a host that accepts writes has stored. One without tables has the default.
#[derive(Clone, Default, Deserialize)]
pub(super) struct HostState {
    /// The host and the port in the URL.
    #[serde(skip)]
    pub(super) name: String,
    /// Equal for two names of one server, and changed by a restart.
    pub(super) server_start: String,
    #[serde(flatten)]
    pub(super) term: Term,
    /// False if it has been promoted or restored from a dump since an instance last used it.
    is_used: bool,
    sold_at_ms: i64,
}

impl HostState {
    pub(super) fn from_json(text: &str) -> ApiResult<Self> {
        serde_json::from_str(text).map_err(ApiError::internal)
    }

    pub(super) fn is_discarded(&self) -> bool {
        self.term.term == DISCARDED_TERM
    }

    fn get_rank(&self) -> (i64, bool) {
        (self.term.term, self.is_used)
    }

    /// Returns whether this host has confirmed a rental since the later term of `other` began.
    pub(super) fn has_outlasted(&self, other: &Self) -> bool {
        self.is_used && self.term.term < other.term.term && self.sold_at_ms > other.term.term
    }
}

/// The highest term in which an instance has run a transaction. A file keeps it for the next process,
/// which may start while only a former primary answers.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct TermRecord {
    latest: Term,
    host_name: String,
    /// `None` in a command, whose choice must not bind the storefront.
    #[serde(skip)]
    path: Option<PathBuf>,
    /// The process replaces the database, so any host will do.
    #[serde(skip)]
    pub(super) is_importing: bool,
}

impl TermRecord {
    pub(super) fn load_from(directory: &Path, is_instance: bool) -> Self {
        let path = directory.join(FILE_NAME);
        let record = read_json(&path).unwrap_or_default();
        Self { path: is_instance.then_some(path), ..record }
    }

    pub(super) fn get_term(&self) -> i64 {
        self.latest.term
    }

    /// Returns the statement that starts a term, unless the host has been discarded since its choice.
    pub(super) fn format_start_sql(&self) -> String {
        format!(
            "UPDATE schema_version SET
                term = 1 + greatest(term, {}, {LATEST_RENTAL_SQL}, floor(extract(epoch FROM clock_timestamp()) * 1000))
            WHERE term != {DISCARDED_TERM} OR {}",
            self.latest.term, self.is_importing
        )
    }

    /// Records the term of a transaction on `host_name`, or fails if that has ended.
    pub(super) fn observe_term(&mut self, term: Term, host_name: &str) -> ApiResult<()> {
        if term.term < self.latest.term {
            return Err(ApiError::Storage(format!("another host has replaced {host_name}")));
        }
        if term != self.latest || host_name != self.host_name {
            (self.latest, self.host_name) = (term, host_name.into());
            let save = |path| {
                write_file_with(path, |file| {
                    // Another user may run the commands that read it.
                    file.as_file().set_permissions(Permissions::from_mode(0o644))?;
                    Ok(serde_json::to_writer(file, self)?)
                })
            };
            if let Some(Err(error)) = self.path.as_deref().map(save) {
                tracing::warn!("{error:#}");
            }
        }
        Ok(())
    }

    /// A restored base backup of an earlier term counts too, because it may be a former primary's old disk.
    fn is_former_primary(&self, host: &HostState) -> bool {
        host.term.term < self.latest.term && host.is_used && host.name != self.host_name
    }

    /// Returns the index of the one of `hosts` to use, which must not be empty.
    pub(super) fn choose_host(&self, hosts: &[&HostState]) -> ApiResult<usize> {
        let is_stale = |host: &HostState| host.is_discarded() || self.is_former_primary(host);
        let candidates = (hosts.iter().enumerate().rev())
            .filter(|(_, host)| self.is_importing || !is_stale(host));
        let times = hosts.iter().flat_map(|host| [host.term.term, host.sold_at_ms]);
        let next_term = times.fold(self.latest.term, i64::max) + 1;
        let refuse = |cause| {
            Err(ApiError::Storage(format!(
                "{cause}. To use one host's data and give up the others', run there: \
                 {ADD_TERM_SQL}; UPDATE schema_version SET term = greatest({next_term}, extract(epoch FROM now()) * 1000)"
            )))
        };
        let Some((index, best)) = candidates.max_by_key(|(_, host)| host.get_rank()) else {
            let names = Vec::from_iter(hosts.iter().map(|host| &*host.name)).join(" and ");
            return refuse(format!(
                "the current primary does not answer, and {names} is a former primary or a copy that lacks its commits"
            ));
        };
        let has_conflict = |host: &&&HostState| {
            host.server_start != best.server_start
                && !host.is_discarded()
                && (host.get_rank() == best.get_rank() || host.has_outlasted(best))
        };
        match hosts.iter().find(has_conflict) {
            None => Ok(index),
            Some(other) => refuse(format!(
                "{} and {} both accept writes, and each may have purchases that the other lacks",
                best.name, other.name
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_host(name: &str, term: i64, is_used: bool, sold_at_ms: i64) -> HostState {
        let (name, term) = (name.to_owned(), Term { term });
        HostState { server_start: name.clone(), name, term, is_used, sold_at_ms }
    }

    #[test]
    fn chooses_the_only_host_that_can_have_every_rental() {
        let former = create_host("a", 100, true, 150);
        let current = create_host("b", 200, true, 250);
        let promoted = create_host("c", 200, false, 250);
        let sibling = create_host("c", 100, false, 150);
        let rehearsal = create_host("c", 200, true, 250);
        let discarded = create_host("c", DISCARDED_TERM, false, 250);
        let seller = create_host("a", 100, true, 201);
        let alias = HostState { name: "c".into(), ..current.clone() };
        let first_primary = create_host("a", 1, true, 0);
        let restored = HostState { name: "b".into(), ..former.clone() };
        let informed = TermRecord {
            latest: Term { term: 200 },
            host_name: "b".into(),
            ..TermRecord::default()
        };
        let (stale, conflict) = (Err("former primary"), Err("both accept writes"));
        // The hosts that answer, and the choices of an instance that has used `current` and of a new one.
        let cases: [(&[&HostState], _); 11] = [
            (&[&former, &current], [Ok(1), Ok(1)]),
            (&[&promoted, &current], [Ok(1), Ok(1)]),
            (&[&former, &promoted], [Ok(1), Ok(1)]),
            (&[&alias, &current], [Ok(0), Ok(0)]),
            (&[&sibling], [Ok(0), Ok(0)]),
            (&[&restored], [Ok(0), Ok(0)]),
            (&[&former], [stale, Ok(0)]),
            (&[&first_primary], [stale, Ok(0)]),
            (&[&discarded], [stale, stale]),
            (&[&seller, &current], [conflict, conflict]),
            (&[&rehearsal, &current], [conflict, conflict]),
        ];
        for (index, (hosts, choices)) in cases.into_iter().enumerate() {
            for (record, expected) in [&informed, &TermRecord::default()].into_iter().zip(choices) {
                match (record.choose_host(hosts), expected) {
                    (Ok(actual), Ok(expected)) => assert_eq!(actual, expected, "case {index}"),
                    (Err(error), Err(cause)) if error.to_string().contains(cause) => {}
                    (actual, _) => panic!("case {index}: {actual:?}, expected {expected:?}"),
                }
            }
        }
    }
}
