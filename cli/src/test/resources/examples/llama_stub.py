"""Streams one fixed reply as llama-server does: without the tokens that end inside a character."""

import json
import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

# A token is a byte, except for these. The model writes the letter as two bytes, which the tokenizer never does.
END_TOKEN, LETTER_TOKEN, LETTER = 256, 257, "ñ"
REPLY = "a é 😀 ñ b"


def decode_tokens(tokens):
    pieces = {END_TOKEN: b"", LETTER_TOKEN: LETTER.encode()}
    return b"".join(pieces[token] if token in pieces else bytes([token]) for token in tokens).decode()


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_text(json.dumps({"total_slots": 1, "default_generation_settings": {"n_ctx": 1000}}))

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.path == "/tokenize":
            pieces = [[LETTER_TOKEN] if letter == LETTER else letter.encode() for letter in " " + request["content"]]
            return self.send_text(json.dumps({"tokens": [token for piece in pieces for token in piece]}))
        prompt = decode_tokens(request["prompt"])
        chunks, count = [{"error": "invalid prompt"}] if "invalid" in prompt else [], 0
        for letter in [*REPLY.removeprefix(prompt.rpartition("Assistant:")[2]), ""]:
            tokens = list(letter.encode()) or [END_TOKEN]
            count += len(tokens)
            if count <= request["n_predict"]:
                chunks.append({"stop": False, "content": letter, "tokens": tokens[-1:], "tokens_predicted": count})
        self.send_text("".join(f"data: {json.dumps(chunk)}\n\n" for chunk in [*chunks, {"stop": True}]))

    def send_text(self, text):
        self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + text.encode())


if __name__ == "__main__":
    ThreadingHTTPServer(("127.0.0.1", int(sys.argv[sys.argv.index("--port") + 1])), Handler).serve_forever()
