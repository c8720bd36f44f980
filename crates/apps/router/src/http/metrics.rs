//! A router's status in the Prometheus text format.
//!
//! Every number and flag of the status is a metric, named after its path, so a new statistic needs
//! no code here.

use std::fmt::{Display, Write};

use serde_json::Value;

use crate::RouterStatus;

/// Fields that hold IDs, not quantities. A list of IDs is exported as its length.
const ID_FIELDS: [&str; 6] = ["id", "router", "leader", "voters", "learners", "live_routers"];

pub(super) fn format_metrics(status: &RouterStatus) -> String {
    let mut output = String::new();
    let status = serde_json::to_value(status).expect("a status has a JSON encoding");
    append_metrics(&mut output, "blindcast", &status);
    output
}

fn append_metrics(output: &mut String, name: &str, value: &Value) {
    let mut append = |suffix: &str, number: &dyn Display| {
        writeln!(output, "{name}{suffix} {number}").expect("writing to a string succeeds");
    };
    match value {
        Value::Bool(flag) => append("", &u8::from(*flag)),
        Value::Number(number) => append("", number),
        Value::Array(values) => {
            for (index, number) in values.iter().enumerate().filter(|(_, value)| value.is_number())
            {
                append(&format!("{{index=\"{index}\"}}"), number);
            }
        }
        Value::Object(fields) => {
            for (field, value) in fields {
                if field == "statistics" {
                    append_metrics(output, name, value);
                } else if !ID_FIELDS.contains(&field.as_str()) {
                    append_metrics(output, &format!("{name}_{field}"), value);
                } else if let Some(ids) = value.as_array() {
                    let name = format!("{name}_{}_count", field.trim_end_matches('s'));
                    append_metrics(output, &name, &ids.len().into());
                }
            }
        }
        Value::Null | Value::String(_) => {}
    }
}
