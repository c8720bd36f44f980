//! The parameters and result rows of queries, which are the same for both databases.

use std::{str::FromStr, sync::Arc};

use rusqlite::types::{Assign, FromSql, ValueRef};
use tokio_postgres::types::Type;

use crate::error::{ApiError, ApiResult};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Value {
    Null,
    /// Booleans are 0 and 1.
    Integer(i64),
    Text(String),
    Bytes(Vec<u8>),
}

/// The PostgreSQL driver logs parameters, which include title keys.
impl std::fmt::Debug for Value {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("redacted")
    }
}

impl Value {
    fn as_sqlite(&self) -> ValueRef<'_> {
        match self {
            Self::Null => ValueRef::Null,
            Self::Integer(number) => ValueRef::Integer(*number),
            Self::Text(text) => ValueRef::Text(text.as_bytes()),
            Self::Bytes(bytes) => ValueRef::Blob(bytes),
        }
    }
}

impl rusqlite::ToSql for Value {
    fn to_sql(&self, target: Assign) -> rusqlite::Result<()> {
        self.as_sqlite().to_sql(target)
    }
}

pub(super) trait Parameter {
    /// PostgreSQL cannot infer the type of every placeholder.
    const TYPE: Type;

    fn to_value(&self) -> ApiResult<Value>;
}

macro_rules! implement_integer_parameter {
    ($sql_type:ident: $($name:ty),*) => {$(
        impl Parameter for $name {
            const TYPE: Type = Type::$sql_type;

            fn to_value(&self) -> ApiResult<Value> {
                let number = i64::try_from(*self);
                number.map(Value::Integer).map_err(|_| ApiError::Invalid(format!("{self} is too large")))
            }
        }
    )*};
}

implement_integer_parameter!(INT8: u8, u32, i32, u64, i64, usize);
implement_integer_parameter!(BOOL: bool);

impl Parameter for str {
    const TYPE: Type = Type::TEXT;

    fn to_value(&self) -> ApiResult<Value> {
        // PostgreSQL cannot store it, and SQLite's functions end a text at it.
        match self.contains('\0') {
            true => Err(ApiError::Invalid(format!("{self:?} contains the character U+0000"))),
            false => Ok(Value::Text(self.into())),
        }
    }
}

impl Parameter for String {
    const TYPE: Type = Type::TEXT;

    fn to_value(&self) -> ApiResult<Value> {
        self.as_str().to_value()
    }
}

impl Parameter for [u8] {
    const TYPE: Type = Type::BYTEA;

    fn to_value(&self) -> ApiResult<Value> {
        Ok(Value::Bytes(self.into()))
    }
}

impl<const N: usize> Parameter for [u8; N] {
    const TYPE: Type = Type::BYTEA;

    fn to_value(&self) -> ApiResult<Value> {
        self[..].to_value()
    }
}

impl<T: Parameter + ?Sized> Parameter for &T {
    const TYPE: Type = T::TYPE;

    fn to_value(&self) -> ApiResult<Value> {
        T::to_value(self)
    }
}

impl<T: Parameter> Parameter for Option<T> {
    const TYPE: Type = T::TYPE;

    fn to_value(&self) -> ApiResult<Value> {
        self.as_ref().map_or(Ok(Value::Null), T::to_value)
    }
}

/// The values of a query's placeholders. Without `types`, PostgreSQL infers them.
#[derive(Default)]
pub(super) struct Arguments {
    pub(super) values: Vec<Value>,
    pub(super) types: Vec<Type>,
}

impl Arguments {
    pub(super) fn push<T: Parameter>(&mut self, parameter: &T) -> ApiResult<()> {
        self.types.push(T::TYPE);
        parameter.to_value().map(|value| self.values.push(value))
    }
}

/// A tuple, an array or a vector of [`Parameter`]s.
pub(super) trait Parameters {
    fn into_arguments(self) -> ApiResult<Arguments>;
}

impl Parameters for Arguments {
    fn into_arguments(self) -> ApiResult<Arguments> {
        Ok(self)
    }
}

impl Parameters for () {
    fn into_arguments(self) -> ApiResult<Arguments> {
        Ok(Arguments::default())
    }
}

impl<T: Parameter> Parameters for Vec<T> {
    fn into_arguments(self) -> ApiResult<Arguments> {
        let mut arguments = Arguments::default();
        self.iter().try_for_each(|parameter| arguments.push(parameter)).map(|()| arguments)
    }
}

impl<T: Parameter, const N: usize> Parameters for [T; N] {
    fn into_arguments(self) -> ApiResult<Arguments> {
        Vec::from(self).into_arguments()
    }
}

macro_rules! implement_tuple_parameters {
    () => {};
    ($first:ident $($name:ident)*) => {
        impl<$first: Parameter, $($name: Parameter),*> Parameters for ($first, $($name),*) {
            #[allow(non_snake_case)]
            fn into_arguments(self) -> ApiResult<Arguments> {
                let (mut arguments, ($first, $($name),*)) = (Arguments::default(), self);
                arguments.push(&$first)?;
                $(arguments.push(&$name)?;)*
                Ok(arguments)
            }
        }
        implement_tuple_parameters!($($name)*);
    };
}

implement_tuple_parameters!(A B C D E F G H I J K L M N O P Q R);

pub(super) struct Row {
    pub(super) columns: Arc<[String]>,
    pub(super) values: Vec<Value>,
}

/// A column's index or name.
pub(super) trait Column: std::fmt::Debug {
    fn find_index(&self, columns: &[String]) -> Option<usize>;
}

impl Column for usize {
    fn find_index(&self, columns: &[String]) -> Option<usize> {
        (*self < columns.len()).then_some(*self)
    }
}

impl Column for &str {
    fn find_index(&self, columns: &[String]) -> Option<usize> {
        columns.iter().position(|name| name == self)
    }
}

impl Row {
    pub(super) fn get<T: FromSql>(&self, column: impl Column) -> ApiResult<T> {
        let index = (column.find_index(&self.columns))
            .ok_or_else(|| ApiError::Internal(format!("the result has no column {column:?}")))?;
        T::column_result(self.values[index].as_sqlite())
            .map_err(|error| ApiError::Internal(format!("column {column:?}: {error}")))
    }
}

pub(super) fn parse_column<T: FromStr<Err: ToString>>(row: &Row, name: &str) -> ApiResult<T> {
    row.get::<String>(name)?.parse().map_err(ApiError::internal)
}
