"""A client of one site's HTTP API."""

import json
import ssl
from pathlib import Path

from json_streams import HttpError, fetch_json, stream_lines

# A node answers a request within 2 s, and sends a heartbeat on an event stream every second.
TIMEOUT_S = 3


def add_site_options(parser):
    parser.add_argument("--dir", type=Path, required=True, help="the directory of the city's client.json")
    parser.add_argument("--site", required=True, help="the origin of the tasks")


class SiteApi:
    def __init__(self, directory, site_id):
        city = json.loads((directory / "client.json").read_bytes())
        site = next((site for site in city["sites"] if site["id"] == site_id), None)
        if site is None:
            raise SystemExit(f"{directory / 'client.json'} has no site {site_id}")
        authority = city.get("authority_file")
        self.site_id = site_id
        self.urls = site["api_urls"]
        self.headers = {"Authorization": "Bearer " + (directory / site["token_file"]).read_text().strip()}
        self.options = {
            "timeout_s": TIMEOUT_S,
            "tls_context": ssl.create_default_context(cafile=directory / authority) if authority else None,
        }

    async def call_node(self, node_url, method, path, body=None, headers=None):
        return await fetch_json(method, node_url + path, body, headers=self.headers | (headers or {}), **self.options)

    def stream_from_node(self, node_url, path):
        return stream_lines("GET", node_url + path, headers=self.headers, **self.options)


def is_retryable(error):
    """Whether another node, or the same one later, may not give this OSError."""
    return not isinstance(error, HttpError) or error.status >= 500
