//! The `edges` commands.

use std::time::Duration;

use anyhow::Context;
use blindcast_native::parse_range_url;
use blindcast_protocol::range::{format_edge_token, parse_edge_token};
use bytesize::ByteSize;
use serde_json::json;

use super::report::Report;
use crate::OperatorClient;

#[derive(clap::Subcommand)]
pub enum EdgesCommand {
    /// Print a token with which `blindcast edge` joins the cluster
    Token {
        /// The address at which viewers reach the edge, such as `https://edge1.example.org:8443`
        #[arg(value_name = "URL", value_parser = parse_range_url)]
        url: String,
        /// Validity of the token, after which the edge exits
        #[arg(long, value_name = "DURATION", default_value = "7d", value_parser = humantime::parse_duration)]
        expires: Duration,
    },
    /// End a token: routers stop offering and filling its edge
    Revoke {
        #[arg(value_name = "TOKEN")]
        token: String,
    },
    /// List the edges that routers offer to viewers
    List,
}

impl EdgesCommand {
    pub(super) async fn execute(self, client: &OperatorClient) -> anyhow::Result<Report> {
        match self {
            Self::Token { url, expires } => {
                let token = format_edge_token(&client.create_edge_token(url, expires));
                Ok(Report { json: json!({ "token": token }), text: token })
            }
            Self::Revoke { token } => {
                let token = parse_edge_token(&token)
                    .context("the edge token is malformed: expected the output of `edges token`")?;
                let receipt = client.revoke_edge_token(&token).await?;
                let text = format!("Revoked the token of {}.", token.get_unverified().url);
                Ok(Report { text, json: json!({}) }.add_receipt(receipt))
            }
            Self::List => {
                let edges = client.list_edges().await?;
                let lines = Vec::from_iter(edges.iter().map(|edge| {
                    format!(
                        "{}  {} Mbit/s  {} connections  {} sent",
                        edge.url,
                        edge.load.uplink_bytes_per_s / 125_000,
                        edge.load.connection_count,
                        ByteSize(edge.load.sent_bytes).display().si()
                    )
                }));
                let text =
                    if lines.is_empty() { "No edge has joined.".into() } else { lines.join("\n") };
                Ok(Report { json: json!({ "edges": edges }), text })
            }
        }
    }
}
