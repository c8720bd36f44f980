//! The database, in SQLite or PostgreSQL. Each request is one transaction, which is on disk before it is answered.

mod availability;
mod compensation;
mod database;
mod earnings;
mod heartbeat;
mod instances;
mod orders;
mod posters;
mod postgres;
mod refunds;
mod rentals;
mod restoration;
mod revocations;
mod search;
mod seats;
mod showing_markers;
mod showings;
mod sqlite;
mod subtitles;
mod televisions;
#[cfg(test)]
mod tests;
mod titles;
mod transaction;
mod transfer;
mod upgrade;
mod values;
mod versions;
mod viewers;
mod vouchers;

pub(crate) use availability::{DATA_LOSS_REASON, TitleDenial};
pub(crate) use database::{Database, DatabaseOptions};
pub(crate) use earnings::{Earnings, Totals};
pub(crate) use instances::InstanceId;
pub(crate) use orders::{Order, OrderTerms, Payment};
pub(crate) use refunds::{ListedRefund, Refund, RefundState};
pub(crate) use rentals::Rental;
pub(crate) use restoration::CREATE_BACKUP_TIME_SQL;
pub(crate) use showings::Showing;
pub(crate) use sqlite::FILE_NAME;
pub(crate) use titles::StoredTitle;
pub(crate) use transaction::Store;
pub(crate) use transfer::{export_database, move_database, restore_database};
pub(crate) use versions::Version;
pub(crate) use viewers::ViewerId;
