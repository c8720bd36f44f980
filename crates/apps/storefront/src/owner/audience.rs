//! The `audience` command.

use std::path::Path;

use blindcast_client::{ClientConfig, fetch_screener_labels};
use blindcast_listing::{Action, Audience, format_audience_csv};

use super::commands::{Report, TitleOptions};

pub(crate) fn report_audience(
    title: TitleOptions,
    config_path: Option<&Path>,
) -> anyhow::Result<Report> {
    let labels = fetch_screener_labels(&ClientConfig::load(config_path)?, title.title_id)?;
    let mut json = title.send_action(config_path, Action::ListAudiences)?;
    let audiences: Vec<Audience> = serde_json::from_value(json["audiences"].clone())?;
    for (index, audience) in audiences.iter().enumerate() {
        json["audiences"][index]["name"] = audience.get_name(&labels).into();
    }
    Ok(Report { json, text: format_audience_csv(&audiences, &labels)? })
}
