//! The `co-producer` command.

use std::{path::Path, time::Duration};

use anyhow::Context;
use blindcast_client::ClientConfig;
use blindcast_format::{PublicKey, TicketId, TitleId};
use blindcast_listing::{Action, CoProductionAction, Share};
use reqwest::Url;
use serde_json::Value;

use super::{
    client::StorefrontClient,
    commands::{Report, TitleOptions, URL_VARIABLE, list_items},
};
use crate::clock::format_time;

#[derive(clap::Subcommand)]
pub enum CoProducerCommand {
    /// Give a member the rights to a published title and a share of its later payments, or change that share
    Add {
        #[command(flatten)]
        member: MemberOptions,
        /// Percentage of the title's earnings, such as 25 or 0
        #[arg(long, value_name = "PERCENT")]
        share: Share,
        /// Name under which you and the other co-producers see the member
        #[arg(long, value_name = "TEXT")]
        name: Option<String>,
    },
    /// End a co-producer's rights, screeners and share of later payments
    Remove(MemberOptions),
    /// List a title's co-producers and their screeners
    List(TitleOptions),
    /// List the titles of which you are a co-producer
    Titles {
        /// URL of the storefront [default: storefront_url in the client configuration]
        #[arg(long, value_name = "URL", env = URL_VARIABLE)]
        storefront: Option<Url>,
    },
    /// Create a screener of a title of which you are a co-producer
    Grant {
        #[command(flatten)]
        title: TitleOptions,
        /// Who it is for, which the owner and the other co-producers see too
        #[arg(long, value_name = "TEXT")]
        label: String,
        /// Chapter, counted from 1 [default: all]
        #[arg(long, value_name = "N")]
        chapter: Option<usize>,
        /// Time until routers refuse the link, such as 48h or 30d [default: never]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        expires: Option<Duration>,
    },
    /// Revoke a co-producer's screener
    Revoke {
        #[command(flatten)]
        title: TitleOptions,
        /// As `list` prints it
        ticket_id: TicketId,
    },
}

#[derive(clap::Args)]
pub struct MemberOptions {
    #[command(flatten)]
    title: TitleOptions,
    /// The member's public key
    #[arg(value_parser = PublicKey::from_checked_text)]
    key: PublicKey,
}

fn get_texts<'a, const N: usize>(item: &'a Value, keys: [&str; N]) -> [&'a str; N] {
    keys.map(|key| item[key].as_str().unwrap_or_default())
}

/// Other members have written the texts, so their control characters are escaped.
fn format_lists(reply: &Value) -> Vec<String> {
    let films = list_items(reply, "films").map(|film| {
        let [id, share, name] = get_texts(film, ["id", "share", "name"]);
        format!("{id}  {share:>6}  {name:?}")
    });
    let members = list_items(reply, "co_producers").map(|member| {
        let [key, share, name] = get_texts(member, ["member", "share", "name"]);
        format!("Co-producer {key}  {share:>6}  {name:?}")
    });
    let screeners = list_items(reply, "screeners").map(|screener| {
        let [id, label, content, key] =
            get_texts(screener, ["ticket_id", "label", "content", "member"]);
        let end = match screener["expires_at"].as_u64() {
            _ if screener["is_revoked"] == true => "revoked".into(),
            _ if screener["is_deliverable"] == false => "does not play".into(),
            Some(time_s) => format!("until {}", format_time(time_s)),
            None => "never expires".into(),
        };
        format!("Screener {id}: {label:?}, {content:?}, {end}, by {key}")
    });
    films.chain(members).chain(screeners).collect()
}

pub(crate) fn manage_co_producers(
    command: CoProducerCommand,
    config_path: Option<&Path>,
) -> anyhow::Result<Report> {
    let select_title = |title: TitleOptions, action| {
        (title.storefront, title.title_id, Action::CoProduction(action))
    };
    let (url, title_id, action) = match command {
        CoProducerCommand::Add { member: MemberOptions { title, key }, share, name } => {
            select_title(title, CoProductionAction::SetCoProducer { member: key, name, share })
        }
        CoProducerCommand::Remove(MemberOptions { title, key }) => {
            select_title(title, CoProductionAction::RemoveCoProducer { member: key })
        }
        CoProducerCommand::List(title) => select_title(title, CoProductionAction::List),
        CoProducerCommand::Titles { storefront } => {
            (storefront, TitleId([0; 16]), Action::ListCoProductions)
        }
        CoProducerCommand::Grant { title, label, chapter, expires } => {
            let lifetime_s = expires.map(|lifetime| u32::try_from(lifetime.as_secs())).transpose();
            let lifetime_s = lifetime_s.context("--expires exceeds 136 years")?;
            select_title(title, CoProductionAction::CreateScreener { label, chapter, lifetime_s })
        }
        CoProducerCommand::Revoke { title, ticket_id } => {
            select_title(title, CoProductionAction::RevokeScreener { ticket_id })
        }
    };
    let client = StorefrontClient::connect(&ClientConfig::load(config_path)?, url)?;
    let mut json = client.send_action(title_id, action)?;
    let created =
        list_items(&json, "screeners").find(|each| each["ticket_id"] == json["ticket_id"]);
    if let Some(fragment) = created.and_then(|screener| screener["link"].as_str()) {
        let text = format!("{}player/#{fragment}", client.url);
        json["url"] = text.clone().into();
        return Ok(Report { json, text });
    }
    let lines = format_lists(&json);
    let text = if lines.is_empty() { "No co-productions.".into() } else { lines.join("\n") };
    Ok(Report { text: text + &super::client::describe_reply_gaps(&json), json })
}
