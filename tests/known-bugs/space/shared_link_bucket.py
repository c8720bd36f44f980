"""A loopback bucket whose responses share one link, and are counted."""
from loopback_bucket import Bucket, RateLimiter

SEGMENT_LENGTH = 8192


class PacedWriter:
    def __init__(self, writer, bucket):
        self.writer, self.bucket = writer, bucket

    def write(self, data):
        for offset in range(0, len(data), SEGMENT_LENGTH):
            segment = data[offset:offset + SEGMENT_LENGTH]
            self.bucket.downlink.delay_transfer(len(segment))
            self.writer.write(segment)
            self.bucket.sent_byte_count += len(segment)

    def __getattr__(self, name):
        return getattr(self.writer, name)


class SharedLinkBucket(Bucket):
    """Connections get equal shares of `downlink.bytes_per_s`."""

    def __init__(self, directory):
        self.downlink, self.sent_byte_count = RateLimiter(), 0
        super().__init__(directory)

    def serve_request(self, handler):
        if not isinstance(handler.wfile, PacedWriter):
            handler.wfile = PacedWriter(handler.wfile, self)
        return super().serve_request(handler)
