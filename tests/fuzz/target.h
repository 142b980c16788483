#pragma once

#include <cstdio>
#include <cstdlib>

#include "core/base/codec.h"
#include "core/base/random.h"

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's name.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size);

namespace lockstep::fuzz {

inline void require(bool holds, const char* property) {
  if (holds) return;
  std::fprintf(stderr, "This no longer holds: %s\n", property);
  std::abort();
}

auto pick(Reader& script, const auto& choices) {
  return std::data(choices)[script.take<std::uint8_t>() % std::size(choices)];
}

/// Changes `bytes` as the fuzzer's input directs. Genuine messages with a few changes reach far
/// more code than bytes made from nothing.
inline void mutate(Reader& script, Bytes& bytes) {
  for (int edits = 1 + (script.take<std::uint8_t>() % 3); edits > 0; --edits) {
    const auto how = script.take<std::uint8_t>();
    // Most fields are near the start.
    const size_t reach = (how & 0x80U) != 0 ? bytes.size() : std::min<size_t>(bytes.size(), 48);
    const size_t at = script.take<std::uint16_t>() % (reach + 1);
    const size_t width = size_t{1} << ((how >> 3U) % 4);
    if (how % 8 == 0) {
      bytes.resize(at);
      continue;
    }
    bytes.resize(std::max(bytes.size(), at + width));
    std::uint64_t value = 0;
    std::memcpy(&value, &bytes[at], width);
    const std::uint64_t sign = std::uint64_t{1} << ((8 * width) - 1);
    const auto step = static_cast<std::uint64_t>(std::int64_t{script.take<std::int8_t>()});
    const std::array<std::uint64_t, 8> choices{
        0,           value + step, value ^ (sign >> (step % (8 * width))),
        step,        sign + step,  (sign / 3) - (step % 128),
        -(sign / 3), mix(step)};
    std::memcpy(&bytes[at], &choices.at(how % 8), width);
  }
}

}  // namespace lockstep::fuzz
