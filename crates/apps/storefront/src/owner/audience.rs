//! The `audience` command.

use std::path::Path;

use blindcast_client::{ClientConfig, fetch_screener_labels};
use blindcast_listing::{Action, Audience, format_audience_csv};

use super::commands::{Report, TitleOptions, list_items};

pub(crate) fn report_audience(
    title: TitleOptions,
    config_path: Option<&Path>,
) -> anyhow::Result<Report> {
    let labels = fetch_screener_labels(&ClientConfig::load(config_path)?, title.title_id);
    let mut json = title.send_action(config_path, Action::ListAudiences)?;
    // Only the owner can read the labels that the routers keep.
    let mut labels = if json["is_co_producer"] == true { Default::default() } else { labels? };
    labels.extend(
        list_items(&json, "screeners")
            .map(|screener| {
                ["ticket_id", "label"]
                    .map(|key| screener[key].as_str().unwrap_or_default().to_owned())
                    .into()
            })
            .collect::<Vec<(_, _)>>(),
    );
    let audiences: Vec<Audience> = serde_json::from_value(json["audiences"].clone())?;
    for (index, audience) in audiences.iter().enumerate() {
        json["audiences"][index]["name"] = audience.get_name(&labels).into();
    }
    Ok(Report { json, text: format_audience_csv(&audiences, &labels)? })
}
