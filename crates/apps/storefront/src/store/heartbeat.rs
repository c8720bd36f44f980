//! The time up to which the storefront is known to have served rentals.
//!
//! It is stored twice: in the database, which is durable and backed up, and in a file that is
//! overwritten in place, which works on a full disk and outlives a restore. The file also has each
//! rental's compensation up to that time, which a restored backup copies.
//!
//! The file is an array of records. The first is a [`Heartbeat`], and the one at a rental's
//! `record_index` is its [`RentalRecord`]. A restore starts a new file and keeps the old ones, so
//! each file describes one period of service. See [`super::compensation`] for their use.
//!
//! Each instance of a shared database has a complete file of its own.

use std::{
    fs::{self, File, OpenOptions},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use super::{
    compensation::{Compensation, RentalRecord},
    transaction::Store,
};
use crate::error::{ApiError, ApiResult};

const FILE_NAME: &str = "heartbeat";

/// Divides the length of a sector, so that a record is written completely or not at all.
const RECORD_LENGTH: u64 = 64;

/// Returns `None` if the record has not been written. Its first field is never 0.
fn read_record<const N: usize>(file: &File, index: u64) -> Option<[u64; N]> {
    let mut fields = [[0; 8]; N];
    file.read_exact_at(fields.as_flattened_mut(), index * RECORD_LENGTH).ok()?;
    Some(fields.map(u64::from_le_bytes)).filter(|record| record[0] != 0)
}

fn write_record<const N: usize>(file: &File, index: u64, record: [u64; N]) -> io::Result<()> {
    file.write_all_at(record.map(u64::to_le_bytes).as_flattened(), index * RECORD_LENGTH)
}

/// The columns of `clock` that say which changes a database has.
#[derive(Clone, Copy)]
struct Heartbeat {
    loss_sequence: u64,
    /// The `loss_sequence` up to which the compensations are stored. It is lower after a failed write.
    saved_sequence: u64,
    time_s: u64,
    restoration_id: u64,
}

impl Heartbeat {
    fn read_from(file: &File) -> Option<Self> {
        let [loss_sequence, saved_sequence, time_s, restoration_id] = read_record(file, 0)?;
        Some(Self { loss_sequence, saved_sequence, time_s, restoration_id })
    }

    fn write_to(self, file: &File) -> io::Result<()> {
        let Self { loss_sequence, saved_sequence, time_s, restoration_id } = self;
        let record = [loss_sequence, saved_sequence, time_s, restoration_id];
        write_record(file, 0, record)
    }

    /// Returns whether a file with this heartbeat is complete, and ends after `backup`.
    fn continues_backup(self, backup: Self) -> bool {
        self.saved_sequence == self.loss_sequence
            && match self.restoration_id == backup.restoration_id {
                true => self.loss_sequence >= backup.loss_sequence,
                false => self.time_s > backup.time_s,
            }
    }
}

impl RentalRecord {
    fn read_from(file: &File, index: u64) -> Option<Self> {
        let [state, tag, extension_s, delay_s, denied_at, shortening_s, ended_at, confirmed_at] =
            read_record(file, index)?;
        // Earlier releases have another value there, and set the bit 2 for a refund without evidence.
        let shortening_s = if state & 128 != 0 { shortening_s } else { 0 };
        Some(Self {
            tag,
            total: Compensation { extension_s, delay_s, shortening_s },
            is_interrupted: state & 16 != 0,
            is_waiting: state & 32 != 0,
            ended_at: (state & 64 != 0).then_some(ended_at),
            confirmed_at: (state & 256 != 0).then_some(confirmed_at),
            denied_at: (state & 4 != 0).then_some(denied_at),
            is_revoked: state & 8 != 0,
        })
    }

    fn write_to(&self, file: &File, index: u64) -> io::Result<()> {
        let state = 1
            | u64::from(self.denied_at.is_some()) << 2
            | u64::from(self.is_revoked) << 3
            | u64::from(self.is_interrupted) << 4
            | u64::from(self.is_waiting) << 5
            | u64::from(self.ended_at.is_some()) << 6
            | u64::from(self.total.shortening_s > 0) << 7
            | u64::from(self.confirmed_at.is_some()) << 8;
        let record = [
            state,
            self.tag,
            self.total.extension_s,
            self.total.delay_s,
            self.denied_at.unwrap_or(0),
            self.total.shortening_s,
            self.ended_at.unwrap_or(0),
            self.confirmed_at.unwrap_or(0),
        ];
        write_record(file, index, record)
    }
}

/// The file of a period of service that ends after a backup.
pub(super) struct ServicePeriod {
    file: File,
    pub(super) end_s: u64,
    /// The file has the changes up to this one.
    pub(super) loss_sequence: u64,
    /// Whether the backup was made in this period.
    pub(super) includes_backup: bool,
}

impl ServicePeriod {
    /// Returns `None` if the period's database lacked the rental.
    pub(super) fn find_record(&self, index: u64, tag: u64) -> Option<RentalRecord> {
        RentalRecord::read_from(&self.file, index).filter(|record| record.tag == tag)
    }
}

/// A heartbeat, and the rentals that have changed since the file's previous one.
pub(crate) struct HeartbeatUpdate {
    heartbeat: Heartbeat,
    records: Vec<(u64, RentalRecord)>,
}

#[derive(Clone)]
pub(crate) struct HeartbeatFile(PathBuf);

impl HeartbeatFile {
    pub(super) fn in_directory(directory: &Path) -> Self {
        Self(directory.join(FILE_NAME))
    }

    fn read_heartbeat(&self) -> Option<Heartbeat> {
        Heartbeat::read_from(&File::open(&self.0).ok()?)
    }

    /// Saves what a committed transaction has read.
    pub(crate) fn save_update(&self, HeartbeatUpdate { heartbeat, records }: HeartbeatUpdate) {
        let save = || {
            match self.read_heartbeat() {
                // Another instance has completed a restore.
                Some(previous) if previous.restoration_id != heartbeat.restoration_id => {
                    self.rotate_file()?;
                }
                Some(_) => {}
                // A restore has started a new file since the transaction.
                None if heartbeat.saved_sequence > 0 => return Ok(()),
                None => {}
            }
            self.write_heartbeat(heartbeat, &records)
        };
        if let Err(error) = save() {
            tracing::debug!(%error, path = ?self.0, "cannot write the heartbeat");
        }
    }

    /// The heartbeat is written even if the `compensations`, which may need disk space, are not.
    fn write_heartbeat(
        &self,
        mut heartbeat: Heartbeat,
        compensations: &[(u64, RentalRecord)],
    ) -> io::Result<()> {
        let file = OpenOptions::new().write(true).create(true).truncate(false).open(&self.0)?;
        let result = (compensations.iter())
            .try_for_each(|(index, compensation)| compensation.write_to(&file, *index))
            .and_then(|()| if compensations.is_empty() { Ok(()) } else { file.sync_data() });
        if result.is_ok() {
            heartbeat.saved_sequence = heartbeat.loss_sequence;
        }
        heartbeat.write_to(&file).and(result)
    }

    /// Like `read_heartbeat`, but reads the previous file if a restore has just renamed that.
    fn read_latest_heartbeat(&self) -> Option<Heartbeat> {
        self.read_heartbeat().or_else(|| {
            let number = self.list_rotated_numbers().ok()?.pop()?;
            Self(self.0.with_extension(number.to_string())).read_heartbeat()
        })
    }

    fn list_rotated_numbers(&self) -> io::Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(self.0.with_file_name("."))? {
            let path = entry?.path();
            let extension = path.extension().filter(|_| path.file_stem() == self.0.file_name());
            numbers.extend(extension.and_then(|text| text.to_str()?.parse::<u64>().ok()));
        }
        numbers.sort();
        Ok(numbers)
    }

    /// Renames the file to `heartbeat.N`. Returns the paths of all such files, oldest first.
    fn rotate_file(&self) -> io::Result<Vec<PathBuf>> {
        let get_path = |number: u64| self.0.with_extension(number.to_string());
        let mut numbers = self.list_rotated_numbers()?;
        if self.0.try_exists()? {
            let number = numbers.last().map_or(1, |last| last + 1);
            fs::rename(&self.0, get_path(number))?;
            File::open(self.0.with_file_name("."))?.sync_all()?;
            numbers.push(number);
        }
        Ok(numbers.into_iter().map(get_path).collect())
    }
}

impl Store<'_> {
    /// Records that the storefront ran and the routers answered at `time_s`.
    pub(crate) fn record_heartbeat(&self, time_s: u64) -> ApiResult<()> {
        self.advance_loss_sequence()?;
        self.set_heartbeat(self.get_service_time(time_s)?)
    }

    /// A superseded database serves nobody, and does not know whether the other one does.
    fn get_service_time(&self, time_s: u64) -> ApiResult<u64> {
        let sql = "SELECT iif(superseded_at IS NULL, ? + 0, coalesce(heartbeat_at, superseded_at)) FROM clock";
        self.query_value(sql, [time_s])
    }

    /// Returns what `file` needs to record service at `time_s`, even if the database cannot.
    pub(crate) fn read_heartbeat_update(
        &self,
        file: &HeartbeatFile,
        time_s: u64,
    ) -> ApiResult<HeartbeatUpdate> {
        let (stored, time_s) = (self.read_clock()?, self.get_service_time(time_s)?);
        let previous = file
            .read_heartbeat()
            .filter(|previous| previous.restoration_id == stored.restoration_id);
        let saved_sequence = previous.map_or(0, |previous| previous.saved_sequence);
        let rentals = self.list_rental_states(saved_sequence)?.into_iter();
        let records = Vec::from_iter(rentals.map(|rental| (rental.index, rental.record)));
        Ok(HeartbeatUpdate { heartbeat: Heartbeat { time_s, saved_sequence, ..stored }, records })
    }

    fn read_clock(&self) -> ApiResult<Heartbeat> {
        let sql = "SELECT loss_sequence, coalesce(heartbeat_at, 0), restoration_id FROM clock";
        self.query_row(sql, (), |row| {
            let (loss_sequence, time_s, restoration_id) = (row.get(0)?, row.get(1)?, row.get(2)?);
            Ok(Heartbeat { loss_sequence, saved_sequence: loss_sequence, time_s, restoration_id })
        })
    }

    fn set_heartbeat(&self, time_s: u64) -> ApiResult<()> {
        self.execute("UPDATE clock SET heartbeat_at = ?", [time_s]).map(drop)
    }

    /// Returns the `loss_sequence` for rentals that the next heartbeat must copy to the file.
    pub(super) fn advance_loss_sequence(&self) -> ApiResult<u64> {
        let sql = "UPDATE clock SET loss_sequence = loss_sequence + 1 RETURNING loss_sequence";
        self.query_value(sql, ())
    }

    /// Like `advance_loss_sequence`, but leaves the advance to the next heartbeat, so that concurrent
    /// purchases do not conflict.
    pub(crate) fn get_next_loss_sequence(&self) -> ApiResult<u64> {
        Ok(self.read_clock()?.loss_sequence + 1)
    }

    /// Returns whether `file` has changes that the database lacks, as a restored copy does.
    pub(crate) fn is_behind_file(&self, file: &HeartbeatFile) -> ApiResult<bool> {
        let Some(heartbeat) = file.read_latest_heartbeat() else { return Ok(false) };
        let stored = self.read_clock()?;
        if heartbeat.restoration_id == stored.restoration_id {
            return Ok(heartbeat.loss_sequence > stored.loss_sequence);
        }
        // Another instance may have completed a restore since the file's last heartbeat.
        Ok(self.list_lost_intervals()?.iter().all(|interval| interval.end_at < heartbeat.time_s))
    }

    /// Starts a new file for a restored database. Returns the database's latest heartbeat, or 0,
    /// and the periods of service since then, oldest first.
    pub(super) fn start_service_period(
        &self,
        file: &HeartbeatFile,
    ) -> ApiResult<(u64, Vec<ServicePeriod>)> {
        let backup = self.read_clock()?;
        let convert_error =
            |error| ApiError::Storage(format!("cannot rename {:?}: {error}", file.0));
        let open_period = |path| {
            let file = File::open(path).ok()?;
            let last = Heartbeat::read_from(&file).filter(|last| last.continues_backup(backup))?;
            let includes_backup = last.restoration_id == backup.restoration_id;
            Some(ServicePeriod {
                file,
                end_s: last.time_s,
                loss_sequence: last.loss_sequence,
                includes_backup,
            })
        };
        let paths = file.rotate_file().map_err(convert_error)?;
        self.execute("UPDATE clock SET restoration_id = ?", [rand::random::<u64>() >> 1])?;
        Ok((backup.time_s, paths.into_iter().filter_map(open_period).collect()))
    }

    /// Starts an outage at the last heartbeat, if that is at least `min_duration_s` old.
    /// Otherwise it writes nothing.
    pub(crate) fn record_downtime(
        &self,
        file: &HeartbeatFile,
        min_duration_s: u64,
    ) -> ApiResult<()> {
        let sql = "SELECT heartbeat_at FROM clock";
        let stored_s: Option<u64> = self.query_value(sql, ())?;
        match stored_s.max(file.read_heartbeat().map(|heartbeat| heartbeat.time_s)) {
            Some(start_s) if self.now_s.saturating_sub(start_s) >= min_duration_s => {
                self.start_outage(start_s)?;
                self.set_heartbeat(self.now_s)
            }
            _ => Ok(()),
        }
    }
}
