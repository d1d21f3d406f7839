#!/usr/bin/env python3
"""Writes a tiny Llama model with random weights, in place of a real one. It needs the packages gguf and numpy.

Its words are the numbers 0000 to 0999. The output weights of each are the embedding of the one before, so the model
counts, and a lost or repeated token shows in the text.
"""

import argparse

import gguf
import numpy

WORD_COUNT = 1000
WIDTH = 32
CONTEXT_TOKEN_COUNT = 32768

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("output", help="the GGUF file to write")
parser.add_argument("--feed-forward-length", type=int, default=1 << 18, help="more makes the model larger and slower")
parser.add_argument("--block-count", type=int, default=1, help="a prefill skips the last block's feed-forward layer, so more makes it slower")
arguments = parser.parse_args()
writer = gguf.GGUFWriter(arguments.output, "llama")
writer.add_context_length(CONTEXT_TOKEN_COUNT)
writer.add_embedding_length(WIDTH)
writer.add_feed_forward_length(arguments.feed_forward_length)
writer.add_block_count(arguments.block_count)
writer.add_head_count(1)
writer.add_layer_norm_rms_eps(1e-5)

words = [f"\u2581{number:04}" for number in range(WORD_COUNT)]
# The tokenizer merges pairs of pieces, so it reaches a word only through each of its prefixes.
prefixes = sorted({word[:length] for word in words for length in range(1, len(word))})
token_types = {"<unk>": gguf.TokenType.UNKNOWN, "<s>": gguf.TokenType.CONTROL, "</s>": gguf.TokenType.CONTROL}
token_types |= {f"<0x{value:02X}>": gguf.TokenType.BYTE for value in range(256)}
token_types |= dict.fromkeys(prefixes + words, gguf.TokenType.NORMAL)
writer.add_tokenizer_model("llama")
writer.add_token_list(list(token_types))
writer.add_token_types(list(token_types.values()))
writer.add_token_scores([0.0] * len(token_types))

random = numpy.random.default_rng(seed=1)
embeddings = random.standard_normal((len(token_types), WIDTH), numpy.float32)
embeddings /= numpy.linalg.norm(embeddings, axis=1, keepdims=True)
output = numpy.zeros_like(embeddings)
# The factor makes the next number so likely that sampling never picks another.
output[-WORD_COUNT:] = 100 * numpy.roll(embeddings[-WORD_COUNT:], 1, axis=0)
writer.add_tensor("token_embd.weight", embeddings)
writer.add_tensor("output.weight", output)
writer.add_tensor("output_norm.weight", numpy.ones(WIDTH, numpy.float32))
for block in range(arguments.block_count):
    for name in ("attn_norm", "ffn_norm"):
        writer.add_tensor(f"blk.{block}.{name}.weight", numpy.ones(WIDTH, numpy.float32))
    for name in ("attn_q", "attn_k", "attn_v", "attn_output"):
        writer.add_tensor(f"blk.{block}.{name}.weight", 0.01 * random.standard_normal((WIDTH, WIDTH), numpy.float32))
    # These add nothing to the result. They only take time, as a real model's do.
    for name in ("ffn_gate", "ffn_up"):
        writer.add_tensor(f"blk.{block}.{name}.weight", numpy.zeros((arguments.feed_forward_length, WIDTH), numpy.float32))
    writer.add_tensor(f"blk.{block}.ffn_down.weight", numpy.zeros((WIDTH, arguments.feed_forward_length), numpy.float32))

writer.write_header_to_file()
writer.write_kv_data_to_file()
writer.write_tensors_to_file()
writer.close()
