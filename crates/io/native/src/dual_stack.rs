//! Binding to all addresses of both IP versions.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
};

/// Calls `bind`, and for `[::]` on a host without IPv6 calls it again with `0.0.0.0`.
pub(crate) fn bind_dual_stack<T>(
    address: SocketAddr,
    bind: impl Fn(SocketAddr) -> io::Result<T>,
) -> io::Result<T> {
    match bind(address) {
        Err(error)
            if address.is_ipv6()
                && address.ip().is_unspecified()
                && error.kind() != io::ErrorKind::AddrInUse =>
        {
            bind((Ipv4Addr::UNSPECIFIED, address.port()).into())
        }
        result => result,
    }
}
