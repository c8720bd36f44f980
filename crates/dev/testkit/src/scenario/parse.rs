//! Reading a scenario file and applying command-line overrides.

use std::{fs, io, path::PathBuf};

use toml::{Table, Value};

use super::Scenario;

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error("cannot read scenario file {}: {error}", path.display())]
    Read { path: PathBuf, error: io::Error },
    #[error("--report is {}: expected a file in an existing directory", path.display())]
    ReportPath { path: PathBuf },
    #[error("invalid scenario syntax: {0}")]
    Syntax(#[from] toml::de::Error),
    #[error("invalid scenario key `{key}`: {reason}")]
    Key { key: String, reason: String },
    #[error("invalid override {assignment:?}: {reason}")]
    Override { assignment: String, reason: String },
}

/// Command-line arguments that `bench` and `sim` share.
#[derive(Clone, Debug, clap::Args)]
pub struct ScenarioArguments {
    /// Scenario file (TOML)
    pub file: PathBuf,
    /// Write the report to this JSON file
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Replace the scenario's seed
    #[arg(long)]
    pub seed: Option<u64>,
    /// Replace one value, such as tabs.count=100, links.2.loss_ratio=0.005 or faults=[]
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub overrides: Vec<String>,
}

impl ScenarioArguments {
    /// Also checks the report's path, so that a long run does not end without its report.
    pub fn load_scenario(&self) -> Result<Scenario, ScenarioError> {
        if let Some(path) = &self.report
            && (path.is_dir() || !path.with_file_name(".").is_dir())
        {
            return Err(ScenarioError::ReportPath { path: path.clone() });
        }
        let text = fs::read_to_string(&self.file)
            .map_err(|error| ScenarioError::Read { path: self.file.clone(), error })?;
        let mut scenario = Scenario::parse(&text, &self.overrides)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        Ok(scenario)
    }
}

impl Scenario {
    /// Parses and validates `text` after applying the `KEY=VALUE` assignments in `overrides`.
    pub fn parse(text: &str, overrides: &[String]) -> Result<Self, ScenarioError> {
        let mut document = Value::Table(text.parse()?);
        for assignment in overrides {
            apply_override(&mut document, assignment).map_err(|reason| {
                ScenarioError::Override { assignment: assignment.clone(), reason }
            })?;
        }
        let scenario: Self = serde_path_to_error::deserialize(document).map_err(|error| {
            let reason = error.inner().message().to_owned();
            ScenarioError::Key { key: error.path().to_string(), reason }
        })?;
        scenario.validate()?;
        Ok(scenario)
    }
}

fn apply_override(document: &mut Value, assignment: &str) -> Result<(), String> {
    let (key, text) = assignment.split_once('=').ok_or("expected KEY=VALUE")?;
    let mut target = document;
    for component in key.trim().split('.') {
        target = match target {
            Value::Table(table) => table.entry(component).or_insert(Value::Table(Table::new())),
            Value::Array(array) => {
                let length = array.len();
                let element = component.parse().ok().and_then(|index: usize| array.get_mut(index));
                element.ok_or(format!("expected an index below {length}, actual `{component}`"))?
            }
            _ => return Err(format!("the parent of `{component}` is not a table or an array")),
        };
    }
    // A bare word is a string, so that a shell user needs no nested quotes.
    *target = text.trim().parse().unwrap_or_else(|_| Value::String(text.trim().to_owned()));
    Ok(())
}
