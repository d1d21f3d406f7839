"""An OpenAI-compatible server on the port in its argument. Its reply numbers the first word of the question, so that any lost, repeated or foreign token shows."""

import http.server
import json
import sys
import time

TOKEN_PERIOD_S = 0.02
TURN_TOKEN_COUNT = 5


def format_token(question, index):
    return f" {question.split()[0]}→{index}"


class ChatHandler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b'{"data": [{"id": "counter"}]}')

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        messages, is_continued = request["messages"], request.get("continue_final_message", False)
        first_index = len(messages[-1]["content"].split()) if is_continued else 0
        prompt_count = sum(TURN_TOKEN_COUNT + len(message["content"].split()) for message in messages) - TURN_TOKEN_COUNT * is_continued
        self.send_response(200)
        self.end_headers()
        try:
            for index in range(request["max_tokens"]):
                usage = {"prompt_tokens": prompt_count, "completion_tokens": index + 1, "total_tokens": prompt_count + index + 1}
                delta = {"content": format_token(messages[-1 - is_continued]["content"], first_index + index)}
                self.send_event({"choices": [{"index": 0, "delta": delta, "finish_reason": None}], "usage": usage})
                time.sleep(TOKEN_PERIOD_S)
            self.send_event({"choices": [{"index": 0, "delta": {}, "finish_reason": "length"}], "usage": usage})
            self.wfile.write(b"data: [DONE]\n\n")
        except ConnectionError:
            pass  # The adapter has cancelled the reply.

    def send_event(self, event):
        self.wfile.write(f"data: {json.dumps(event, ensure_ascii=False)}\n\n".encode())


if __name__ == "__main__":
    http.server.ThreadingHTTPServer.request_queue_size = 128
    http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), ChatHandler).serve_forever()
