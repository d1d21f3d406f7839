// Usage: node stream_chats.cjs BASE_URL HISTORY_TOKEN_COUNT REPLY_TOKEN_COUNT
// Streams one reply after another with the official OpenAI SDK, and prints each chunk as a line of JSON.
const OpenAI = require("openai");

const [baseURL, historyTokenCount, replyTokenCount] = process.argv.slice(2);
// A retry would hide a failed request.
const client = new OpenAI({ baseURL, apiKey: "unused", maxRetries: 0 });
const content = Array.from({ length: Number(historyTokenCount) }, (_, index) => String(index % 1000).padStart(4, "0")).join(" ");

async function streamReplies() {
  for (;;) {
    const stream = await client.chat.completions.create({
      model: "assistant",
      messages: [{ role: "user", content }],
      max_tokens: Number(replyTokenCount),
      stream: true,
      stream_options: { include_usage: true },
    });
    for await (const chunk of stream) console.log(JSON.stringify(chunk));
  }
}

streamReplies();
