//! One connection to PostgreSQL, with blocking calls.

use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
    error::Error,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::BytesMut;
use futures_util::future::{try_join, try_join_all};
use tokio::{runtime::Runtime, time::sleep};
use tokio_postgres::{
    Client, SimpleQueryMessage, Statement,
    error::SqlState,
    types::{FromSql, IsNull, ToSql, Type, to_sql_checked},
};

use super::{
    DatabaseUrl,
    servers::{Backend, BackendState, PROBE_INTERVAL, Servers},
};
use crate::{
    error::{ApiError, ApiResult},
    store::{
        transaction::Connection,
        values::{Arguments, Parameters, Row, Value},
    },
};

/// Ends a statement whose server still answers probes. Covers an update of all rentals.
const QUERY_TIMEOUT: Duration = Duration::from_secs(60);

/// - A confirmed purchase is on disk, whatever the server's default is.
/// - A sequential scan of a table that is still small would conflict with every write to it, and a
///   prepared statement would keep that plan when a premiere has filled the table.
/// - Planning costs more than most lookups, and each query has an index that suits all its arguments.
const SESSION_SETTINGS: &str = "SET enable_seqscan = off; SET jit = off; SET plan_cache_mode = force_generic_plan;
    SELECT set_config('synchronous_commit', 'on', false) WHERE current_setting('synchronous_commit') = 'off'";

type ConversionResult<T> = Result<T, Box<dyn Error + Sync + Send>>;

impl ToSql for Value {
    fn to_sql(&self, sql_type: &Type, output: &mut BytesMut) -> ConversionResult<IsNull> {
        match self {
            Self::Null => Ok(IsNull::Yes),
            Self::Integer(number) if *sql_type == Type::BOOL => {
                (*number != 0).to_sql(sql_type, output)
            }
            Self::Integer(number) => number.to_sql_checked(sql_type, output),
            Self::Text(text) => text.to_sql_checked(sql_type, output),
            Self::Bytes(bytes) => bytes.to_sql_checked(sql_type, output),
        }
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

impl FromSql<'_> for Value {
    fn from_sql(sql_type: &Type, bytes: &[u8]) -> ConversionResult<Self> {
        Ok(match *sql_type {
            Type::BOOL => Self::Integer(bool::from_sql(sql_type, bytes)?.into()),
            Type::INT4 => Self::Integer(i32::from_sql(sql_type, bytes)?.into()),
            Type::INT8 => Self::Integer(i64::from_sql(sql_type, bytes)?),
            Type::TEXT => Self::Text(String::from_sql(sql_type, bytes)?),
            Type::BYTEA => Self::Bytes(bytes.into()),
            _ => return Err(format!("unsupported column type {sql_type}").into()),
        })
    }

    fn from_sql_null(_: &Type) -> ConversionResult<Self> {
        Ok(Self::Null)
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

pub(super) fn convert_error(error: tokio_postgres::Error) -> ApiError {
    let code = error.code().cloned();
    let cause = match error.as_db_error() {
        Some(error) => error.message().into(),
        None => format!("{:#}", anyhow::Error::new(error)),
    };
    match code {
        // Without a concurrent transaction, no query inserts a key that exists.
        Some(
            SqlState::T_R_SERIALIZATION_FAILURE
            | SqlState::T_R_DEADLOCK_DETECTED
            | SqlState::UNIQUE_VIOLATION,
        ) => ApiError::Serialization(cause),
        Some(SqlState::LOCK_NOT_AVAILABLE) => ApiError::Busy,
        Some(SqlState::UNDEFINED_TABLE | SqlState::INSUFFICIENT_PRIVILEGE) => {
            ApiError::Storage(cause)
        }
        // Errors in data, constraints and syntax.
        Some(code) if ["22", "23", "42"].contains(&&code.code()[..2]) => ApiError::Internal(cause),
        _ => ApiError::Storage(cause),
    }
}

/// Numbers the placeholders as SQLite does, and removes its index hints.
fn translate_query(sql: &str) -> String {
    let (mut parts, mut max_number) = (sql.split('?'), 0);
    let mut text = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let rest = part.trim_start_matches(|character: char| character.is_ascii_digit());
        let number = part[..part.len() - rest.len()].parse().unwrap_or(max_number + 1);
        max_number = max_number.max(number);
        text += &format!("${number}{rest}");
    }
    let mut parts = text.split("INDEXED BY ");
    let start = parts.next().unwrap_or_default();
    let tails =
        parts.map(|part| part.trim_start_matches(|character: char| !character.is_whitespace()));
    [start].into_iter().chain(tails).collect()
}

fn convert_rows(rows: Vec<tokio_postgres::Row>, columns: &Arc<[String]>) -> ApiResult<Vec<Row>> {
    let convert_row = |row: tokio_postgres::Row| {
        let values = (0..row.len()).map(|index| row.try_get(index).map_err(ApiError::internal));
        Ok(Row { values: values.collect::<ApiResult<_>>()?, columns: columns.clone() })
    };
    rows.into_iter().map(convert_row).collect()
}

type PreparedQuery = (Statement, Arc<[String]>);

pub(in crate::store) struct Session {
    client: Client,
    pub(super) servers: Arc<Servers>,
    pub(super) backend: Backend,
    pub(super) query_timeout: Cell<Duration>,
    /// Drives the connection during each call. `None` only in `drop`.
    runtime: Option<Runtime>,
    queries: RefCell<HashMap<(String, Vec<Type>), PreparedQuery>>,
    /// They precede the next request.
    unsent_writes: RefCell<Vec<(Statement, Vec<Value>)>>,
}

impl Drop for Session {
    fn drop(&mut self) {
        // Dropping a runtime blocks, which is an error within another runtime.
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Session {
    pub(in crate::store) fn connect(DatabaseUrl(servers): &DatabaseUrl) -> ApiResult<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(|error| ApiError::Storage(error.to_string()))?;
        let (client, backend) = runtime.block_on(servers.connect(SESSION_SETTINGS))?;
        Ok(Self {
            client,
            servers: servers.clone(),
            backend,
            query_timeout: Cell::new(QUERY_TIMEOUT),
            runtime: Some(runtime),
            queries: RefCell::default(),
            unsent_writes: RefCell::default(),
        })
    }

    /// Returns whether another connection has chosen another host since.
    pub(super) fn is_outdated(&self) -> bool {
        !self.servers.is_chosen(&self.backend)
    }

    /// Returns when the running statement must be given up. A commit that waits for a standby never
    /// is: its backend would keep its locks and its connection.
    async fn watch_statement(&self) -> ApiError {
        let (start, timeout, mut held_commit) = (Instant::now(), self.query_timeout.get(), None);
        let mut was_idle = false;
        while held_commit.is_some() || start.elapsed() < timeout {
            sleep(PROBE_INTERVAL).await;
            let state = match self.servers.probe_backend(&self.backend).await {
                Ok(state) => state,
                Err(error) => return error,
            };
            held_commit = (state == BackendState::Held).then(|| self.servers.count_held_commit());
            // A backend is also idle while a long statement or its result is in transit.
            if !self.backend.take_traffic() && was_idle && state == BackendState::Idle {
                return ApiError::Storage("its connection to PostgreSQL has gone silent".into());
            }
            was_idle = state == BackendState::Idle;
        }
        ApiError::Storage(format!("PostgreSQL has not answered within {timeout:?}"))
    }

    fn wait_for<T>(
        &self,
        request: impl Future<Output = Result<T, tokio_postgres::Error>>,
    ) -> ApiResult<T> {
        let writes = self.unsent_writes.take();
        let writes =
            writes.iter().map(|(statement, values)| self.client.execute_raw(statement, values));
        // The driver sends requests in the order in which they are first polled.
        let requests = try_join(try_join_all(writes), request);
        self.runtime.as_ref().expect("the session is open").block_on(async {
            tokio::select! {
                biased;
                result = requests => result.map(|(_, value)| value).map_err(convert_error),
                error = self.watch_statement() => Err(error),
            }
        })
    }

    pub(super) fn roll_back(&self) -> ApiResult<()> {
        self.unsent_writes.take();
        self.run_batch("ROLLBACK").map(drop)
    }

    /// Like `query` for each of `queries`, in one round trip.
    pub(in crate::store) fn query_all(
        &self,
        queries: &[(impl AsRef<str>, impl std::borrow::Borrow<Arguments>)],
    ) -> ApiResult<Vec<Vec<Row>>> {
        let mut prepared = Vec::new();
        for (sql, arguments) in queries {
            let Arguments { values, types } = std::borrow::Borrow::borrow(arguments);
            let values = Vec::from_iter(values.iter().map(|value| value as &(dyn ToSql + Sync)));
            prepared.push((self.prepare_query(sql.as_ref(), types)?, values));
        }
        let requests =
            prepared.iter().map(|((statement, _), values)| self.client.query(statement, values));
        let results = self.wait_for(try_join_all(requests))?.into_iter().zip(&prepared);
        results.map(|(rows, ((_, columns), _))| convert_rows(rows, columns)).collect()
    }

    /// Runs statements in one round trip. Returns the first value of the last row, if any.
    pub(in crate::store) fn run_batch(&self, sql: &str) -> ApiResult<Option<String>> {
        let messages = self.wait_for(self.client.simple_query(sql))?;
        Ok(messages.iter().rev().find_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
            _ => None,
        }))
    }

    /// Like `run_batch` followed by `query`, in one round trip.
    pub(super) fn query_after_batch(&self, batch: &str, sql: &str) -> ApiResult<Vec<Row>> {
        let (statement, columns) = self.prepare_query(sql, &[])?;
        let requests =
            try_join(self.client.batch_execute(batch), self.client.query(&statement, &[]));
        convert_rows(self.wait_for(requests)?.1, &columns)
    }

    fn prepare_query(&self, sql: &str, types: &[Type]) -> ApiResult<PreparedQuery> {
        let key = (sql.to_owned(), types.to_vec());
        if let Some(query) = self.queries.borrow().get(&key) {
            return Ok(query.clone());
        }
        let statement = self.wait_for(self.client.prepare_typed(&translate_query(sql), types));
        let statement = statement.map_err(|error| match error {
            ApiError::Internal(cause) => ApiError::Internal(format!("{cause}: {sql}")),
            error => error,
        })?;
        let columns = statement.columns().iter().map(|column| column.name().into()).collect();
        let query = (statement, columns);
        self.queries.borrow_mut().insert(key, query.clone());
        Ok(query)
    }
}

impl Connection for Session {
    fn execute(&self, sql: &str, Arguments { values, types }: &Arguments) -> ApiResult<usize> {
        let (statement, _) = self.prepare_query(sql, types)?;
        Ok(self.wait_for(self.client.execute_raw(&statement, values))? as usize)
    }

    fn query(&self, sql: &str, arguments: &Arguments) -> ApiResult<Vec<Row>> {
        Ok(self.query_all(&[(sql, arguments)])?.remove(0))
    }

    fn send_write(&self, sql: &str, Arguments { values, types }: Arguments) -> ApiResult<()> {
        let (statement, _) = self.prepare_query(sql, &types)?;
        self.unsent_writes.borrow_mut().push((statement, values));
        Ok(())
    }

    fn as_remote(&self) -> Option<&Session> {
        Some(self)
    }

    fn allocate_record_index(&self) -> ApiResult<u64> {
        self.query("SELECT nextval('record_indices')", &Arguments::default())?[0].get(0)
    }

    fn skip_rental_ids(&self, id: u64) -> ApiResult<()> {
        let sql = "SELECT setval('rental_ids', max(last_value, ?)) FROM rental_ids";
        self.query(sql, &[id].into_arguments()?).map(drop)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn numbers_placeholders_and_removes_index_hints() {
        let sql = "SELECT ?, ?12, ?2, ? FROM a INDEXED BY b\nWHERE ?";
        assert_eq!(super::translate_query(sql), "SELECT $1, $12, $2, $13 FROM a \nWHERE $14");
    }
}
