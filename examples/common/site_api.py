"""A client of one site's HTTP API."""

import json
import re
import ssl
from pathlib import Path
from urllib.parse import unquote_plus

from json_streams import HttpError, fetch_json, stream_lines

# A node answers a request within 2 s, and sends a heartbeat on an event stream every second.
TIMEOUT_S = 3
RANDOM_SERIAL_BITS = 120
REVOCATION_PATTERN = re.compile(r"# min_certificate_generation (\S+) (\d+)")


def add_site_options(parser):
    parser.add_argument("--dir", type=Path, required=True, help="the directory of the city's client.json")
    parser.add_argument("--site", required=True, help="the origin of the tasks")


class SiteApi:
    def __init__(self, directory, site_id):
        city = json.loads((directory / "client.json").read_bytes())
        site = next((site for site in city["sites"] if site["id"] == site_id), None)
        if site is None:
            raise SystemExit(f"{directory / 'client.json'} has no site {site_id}")
        self.site_id = site_id
        self.urls = site["api_urls"]
        self.token_file = directory / site["token_file"]
        self.authority_file = directory / city["authority_file"]
        self.create_options(self.urls[0])  # Fails now if a file is missing.

    async def call_node(self, node_url, method, path, body=None, headers=None):
        return await fetch_json(method, node_url + path, body, **self.create_options(node_url, headers))

    def stream_from_node(self, node_url, path):
        return stream_lines("GET", node_url + path, **self.create_options(node_url))

    def create_options(self, node_url, headers=None):
        """Reads the files for each request, so that a rotation or a revocation needs no restart."""
        authorization = {"Authorization": "Bearer " + self.token_file.read_text().strip()}
        return {
            "headers": authorization | (headers or {}),
            "timeout_s": TIMEOUT_S,
            "tls_context": ssl.create_default_context(cafile=self.authority_file) if node_url.startswith("https:") else None,
            "check_certificate": self.check_certificate,
        }

    def check_certificate(self, certificate):
        """Raises SSLError unless it is of this site and not revoked, as docs/node.md defines that."""
        uri = next((value for kind, value in certificate["subjectAltName"] if kind == "URI"), "")
        site_uri = uri.rpartition("/")[0]
        if unquote_plus(site_uri) != "edgebid://node/" + self.site_id:
            raise ssl.SSLError(f"the certificate is of {uri}, expected site {self.site_id}")
        generation = int(certificate["serialNumber"], 16) >> RANDOM_SERIAL_BITS
        for pattern, min_generation in REVOCATION_PATTERN.findall(self.authority_file.read_text()):
            if pattern in (uri, site_uri + "/*") and generation < int(min_generation):
                raise ssl.SSLError(f"the certificate of {uri} is revoked")


def is_retryable(error):
    """Whether another node, or the same one later, may not give this OSError."""
    return not isinstance(error, HttpError) or error.status >= 500
