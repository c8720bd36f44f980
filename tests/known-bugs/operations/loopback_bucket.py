"""An in-memory S3 endpoint on the loopback interface of recovery_harness's namespace."""
import contextlib
import hashlib
import http.server
import re
import socket
import threading
import time
import urllib.parse
from xml.sax.saxutils import escape, unescape

from recovery_harness import Node, require as require_condition, wait_until

PROXY_PORT = 9000


def create_error(status, code):
    return status, {"Content-Type": "application/xml"}, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()


class MemoryBackend:
    def __init__(self):
        self.objects, self.uploads = {}, {}

    def execute_request(self, request):
        key, query, method = request.key, request.query, request.method
        if "list-type" in query:
            start = query.get("continuation-token") or query.get("start-after", "")
            keys = sorted(name for name in list(self.objects) if name.startswith(query.get("prefix", "")) and name > start)
            page = keys[:1000]
            rows = "".join(f"<Contents><Key>{escape(name)}</Key><Size>{len(self.objects.get(name, b''))}</Size>"
                           "<LastModified>2020-01-01T00:00:00.000Z</LastModified></Contents>" for name in page)
            token = f"<NextContinuationToken>{escape(page[-1])}</NextContinuationToken>" if len(keys) > 1000 else ""
            return 200, {}, f"<ListBucketResult>{rows}{token}</ListBucketResult>".encode()
        if "delete" in query:
            keys = re.findall("<Key>(.*?)</Key>", request.body.decode())
            for name in keys:
                self.objects.pop(unescape(name), None)
            rows = "".join(f"<Deleted><Key>{name}</Key></Deleted>" for name in keys)
            return 200, {}, f"<DeleteResult>{rows}</DeleteResult>".encode()
        if "uploads" in query:
            self.uploads[key] = {}
            return 200, {}, b"<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"
        if "partNumber" in query:
            self.uploads[key][int(query["partNumber"])] = request.body
            return 200, {"ETag": '"part"'}, b""
        if "uploadId" in query and method == "POST":
            self.objects[key] = b"".join(body for _, body in sorted(self.uploads.pop(key).items()))
            return 200, {}, b'<CompleteMultipartUploadResult><ETag>"whole"</ETag></CompleteMultipartUploadResult>'
        headers = {"ETag": f'"{hashlib.sha256(key.encode()).hexdigest()[:32]}"', "Last-Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}
        if method == "PUT":
            self.objects.update({key: request.body} if key else {})
            return 200, headers, b""
        if method == "DELETE":
            (self.uploads if "uploadId" in query else self.objects).pop(key, None)
            return 204, {}, b""
        if (body := self.objects.get(key)) is None:
            return create_error(404, "NoSuchKey")
        if match := re.fullmatch(r"bytes=(\d+)-(\d*)", request.headers.get("range", "")):
            start, end = int(match[1]), min(int(match[2] or len(body)), len(body) - 1)
            if start > end:
                return create_error(416, "InvalidRange")
            return 206, {**headers, "Content-Range": f"bytes {start}-{end}/{len(body)}"}, body[start:end + 1]
        return 200, {**headers, "Content-Length": str(len(body))}, body


class Request:
    def __init__(self, method, path, headers=None, body=b""):
        self.method, self.path, self.headers, self.body = method, path, headers or {}, body
        parts = urllib.parse.urlsplit(path)
        self.key = urllib.parse.unquote("/".join(parts.path.split("/")[2:]))
        self.query = dict(urllib.parse.parse_qsl(parts.query, keep_blank_values=True))
        self.time = time.time()
        # A hook may set the length at which the response's body is cut off, and its rate.
        self.truncated_length = self.bytes_per_s = None


class RateLimiter:
    """One link's rate, shared by all connections."""

    def __init__(self):
        self.bytes_per_s, self.next_time, self.lock = None, 0, threading.Lock()

    def delay_transfer(self, length):
        if rate := self.bytes_per_s:
            with self.lock:
                self.next_time = end = max(self.next_time, time.time() - 0.05) + length / rate
            time.sleep(max(0, end - time.time()))


class Bucket:
    """The bucket `films`. `hook(request)` returns (status, headers, body), False to close the connection, or None."""

    def __init__(self, directory):
        self.backend = MemoryBackend()
        self.hook, self.requests, self.uplink = None, [], RateLimiter()
        self.environment = {"AWS_ENDPOINT": f"http://127.0.0.1:{PROXY_PORT}", "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1",
                            "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
        require_condition(wait_until(lambda: self.execute_request("PUT", "/films")[0] == 200, 60), "cannot create the bucket")
        require_condition(wait_until(lambda: self.execute_request("PUT", "/films/probe", bytes(65536))[0] == 200, 60),
                          "cannot write to the bucket")
        self.execute_request("DELETE", "/films/probe")
        bucket, self.connections = self, set()

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def log_message(self, *_):
                pass

            def handle_request(self):
                bucket.connections.add(self.connection)
                try:
                    self.close_connection = not bucket.serve_request(self)
                except OSError:
                    self.close_connection = True

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = handle_request

        http.server.ThreadingHTTPServer.request_queue_size = 512
        server = http.server.ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), Handler)
        # With loopback's large segments and buffers, a whole request would bypass the rate limit in the kernel's buffers.
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def close_connections(self):
        for connection in list(self.connections):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def serve_request(self, handler):
        """Return whether the connection stays open."""
        request = Request(handler.command, handler.path, {name.lower(): value for name, value in handler.headers.items()})
        self.requests.append(request)
        parts, remaining = [], int(request.headers.get("content-length", 0))
        while remaining:
            parts.append(handler.rfile.read(min(remaining, 65536)))
            if not parts[-1]:
                return False
            remaining -= len(parts[-1])
            self.uplink.delay_transfer(len(parts[-1]))
        request.body = b"".join(parts)
        response = self.hook(request) if self.hook else None
        if response is False:
            return False
        status, headers, body = response or self.backend.execute_request(request)
        request.status, request.body = status, b""
        handler.send_response(status)
        for name, value in {"Content-Length": len(body), **{name.title(): value for name, value in headers.items()}}.items():
            handler.send_header(name, value)
        handler.end_headers()
        body = b"" if request.method == "HEAD" else body[:request.truncated_length]
        step = max(1, int(request.bytes_per_s / 20)) if request.bytes_per_s else 1 << 20
        for offset in range(0, len(body), step):
            handler.wfile.write(body[offset:offset + step])
            if request.bytes_per_s:
                time.sleep(step / request.bytes_per_s)
        return request.truncated_length is None

    def execute_request(self, method, path, body=b""):
        """Bypass the hook."""
        return self.backend.execute_request(Request(method, path, body=body))


def add_bucket_archive(cluster, bucket, store="s3://films/archive"):
    """Starts an archive node on `store`, and returns it once it has stored the catalog. Runs no `archives` command."""
    name = f"archive-{len(cluster.archives)}"
    archive = Node(cluster, name, store, ["archive", "--store", store, "--token-file", cluster.token_path,
                                          "--router", ",".join(cluster.router_urls)])
    archive.environment = bucket.environment
    cluster.archives.append(archive)
    archive.start()
    prefix = store.split("/", 3)[3] + "/catalog-"
    require_condition(wait_until(lambda: any(key.startswith(prefix) for key in list(bucket.backend.objects)), 30),
                      f"{name} stored no catalog within 30 s")
    return archive
