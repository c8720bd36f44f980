"""A TCP proxy at the storefront's public URL, whose upstream port the test changes."""

import socket

from money_harness import *

PUBLIC_PORT = 18070


class PublicProxy:
    def __init__(self, upstream_port):
        self.upstream_port, self.refused_address = upstream_port, None
        self.listener = socket.create_server(("127.0.0.1", PUBLIC_PORT))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, (address, _) = self.listener.accept()
            try:
                if address == self.refused_address:
                    raise ConnectionRefusedError
                server = socket.create_connection(("127.0.0.1", self.upstream_port))
            except OSError:
                client.close()
                continue
            for pair in ((client, server), (server, client)):
                threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()

    @staticmethod
    def copy_bytes(source, destination):
        try:
            while data := source.recv(65536):
                destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def start_public_proxy(cluster):
    """Restarts the storefront behind a proxy. Owners' commands follow it."""
    proxy, url = PublicProxy(PORT), f"http://127.0.0.1:{PUBLIC_PORT}"
    cluster.options = [f"--public-url={url}" if each.startswith("--public-url") else each for each in cluster.options]
    cluster.environment["BLINDCAST_STOREFRONT"] = url
    cluster.stop_storefront()
    cluster.start_storefront()
    return proxy


def start_copy(cluster, backup):
    """Starts `backup` as instance 1, as on a new machine."""
    cluster.get_data_directory(1).mkdir()
    shutil.copy(backup, cluster.get_data_directory(1) / "storefront.sqlite")
    cluster.instances.append(None)
    cluster.start_instance(1)


def is_read_only(port):
    return "read-only" in str(send_request("GET", "/healthz", port=port)[1])
