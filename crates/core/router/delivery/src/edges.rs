//! Admits edges, and tells the other routers of their load.

use std::sync::Arc;

use blindcast_format::{PeerId, Signed};
use blindcast_protocol::{
    ConnectionId, WallTime,
    range::{EdgeClaims, RangeMessage, ServerLoad, ServerStatus},
    session::AccessDenial,
};

use crate::{Delivery, context::Context};

const EXPIRY_REASON: &str = "the edge token has expired";

/// The verified token of an edge's session.
#[derive(Clone)]
pub(crate) struct JoinedEdge {
    url: Arc<str>,
    expires: WallTime,
    digest: [u8; 32],
}

impl JoinedEdge {
    fn verify(context: &Context, token: &Signed<EdgeClaims>) -> Result<Self, &'static str> {
        let operator = context.catalog.get_cluster().map(|cluster| cluster.operator);
        let claims = (Some(token.get_signer()) == operator).then(|| token.verify().ok()).flatten();
        let claims = claims.ok_or("the edge token is not signed by this cluster's operator")?;
        let digest = token.compute_credential_digest();
        let edge = Self { url: claims.url.as_str().into(), expires: claims.expires, digest };
        edge.check_validity(context).map(|()| edge)
    }

    fn check_validity(&self, context: &Context) -> Result<(), &'static str> {
        let denial = AccessDenial::Token(self.digest);
        if context.catalog.is_token_revoked(self.digest)
            || context.network.denials.is_unapplied(context.catalog, denial)
        {
            return Err("the operator has revoked the edge token");
        }
        (context.wall_time < self.expires).then_some(()).ok_or(EXPIRY_REASON)
    }

    /// A restarted edge keeps its ID, and so the key of its viewers' tokens.
    fn get_server_id(&self) -> PeerId {
        PeerId(*self.digest.first_chunk().expect("a digest is longer than a peer ID"))
    }
}

impl Delivery {
    pub(crate) fn admit_edge(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        token: &Signed<EdgeClaims>,
    ) {
        match JoinedEdge::verify(context, token) {
            Ok(edge) => {
                let key = self.range_servers.derive_key(edge.get_server_id());
                context.network.send_control(connection, RangeMessage::Joined(key));
                self.edges.insert(connection, edge);
            }
            Err(reason) => self.refuse_edge(context, connection, reason),
        }
    }

    /// Routers stop offering an edge whose reports end, so each report needs a valid token.
    pub(crate) fn handle_edge_load(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        load: ServerLoad,
    ) {
        let Some(edge) = self.edges.get(&connection) else { return };
        if let Err(reason) = edge.check_validity(context) {
            return self.refuse_edge(context, connection, reason);
        }
        let status = ServerStatus {
            server: edge.get_server_id(),
            url: edge.url.clone(),
            is_edge: true,
            distance: context.network.get_session_rtt(connection),
            load,
        };
        self.expected_edges.insert(edge.url.clone(), edge.clone());
        self.publish_status(context, status);
    }

    /// The operator ends an edge's service by its token's expiry or revocation.
    pub(crate) fn remove_ended_edges(&mut self, context: &Context) {
        self.expected_edges.retain(|_, edge| edge.check_validity(context).is_ok());
    }

    pub(crate) fn list_absent_edges(&self) -> Vec<String> {
        let offered = self.range_servers.list_edges();
        let urls = self.expected_edges.keys().map(ToString::to_string);
        urls.filter(|url| offered.iter().all(|edge| edge.url != *url)).collect()
    }

    fn refuse_edge(&mut self, context: &mut Context, connection: ConnectionId, reason: &str) {
        self.edges.remove(&connection);
        let (is_expiry, reason) = (reason == EXPIRY_REASON, reason.to_owned());
        context.network.send_control(connection, RangeMessage::JoinRefused { reason, is_expiry });
    }
}
