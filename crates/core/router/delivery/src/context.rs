//! What [`Delivery`](crate::Delivery) can use while it handles an input.

use blindcast_catalog::CatalogView;
use blindcast_protocol::{Message, Timestamp, session::CredentialId, time::WallTime};
use blindcast_router_directory::SourceDirectory;
use blindcast_router_membership::Network;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BarrierId(pub u64);

/// The operations on the catalog that need other routers.
pub trait CatalogClient {
    /// The result goes to [`Delivery::handle_barrier`](crate::Delivery::handle_barrier) once the
    /// local replica has every entry that was committed before this call.
    fn request_read_barrier(&mut self) -> BarrierId;

    /// Proposes the registration of a verified credential, unless it has one or one is pending.
    fn register_credential(&mut self, catalog: &dyn CatalogView, id: CredentialId);
}

pub struct Context<'a> {
    pub now: Timestamp,
    /// Only for the expiry of tickets and delegations.
    pub wall_time: WallTime,
    pub network: &'a mut Network,
    pub directory: &'a mut dyn SourceDirectory,
    pub catalog: &'a dyn CatalogView,
    pub catalog_client: &'a mut dyn CatalogClient,
}

impl Context<'_> {
    /// Sends `message` to every other live router.
    pub(crate) fn broadcast(&mut self, message: &(impl Clone + Into<Message>)) {
        let routers = &self.network.routers;
        let connections: Vec<_> = routers
            .list_live_routers()
            .filter_map(|router| routers.get_router_connection(router))
            .collect();
        for connection in connections {
            self.network.send_control(connection, message.clone());
        }
    }

    /// Each router has one STUN server, and a peer needs two to tell a symmetric NAT from a restricted one.
    pub(crate) fn can_detect_symmetric_nat(&self) -> bool {
        self.network.routers.list_live_routers().count() > 1
    }
}
