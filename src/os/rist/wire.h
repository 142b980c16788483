#pragma once

// RIST is RTP whose receiver asks again for what it lacks (VSF TR-06-1, the simple profile). The
// main profile (TR-06-2) puts that into a GRE tunnel, which may be encrypted. This folder speaks
// both with no sockets or clocks; os/io/rist_link.h connects it. journal/rist.md says why it is not
// librist.

#include "core/base/bytes.h"
#include "core/base/time.h"
#include "core/ts/packet.h"

namespace lockstep::rist {

using Ticks = std::chrono::duration<std::int64_t, std::ratio<1, 90'000>>;

/// A flow is one run of one sender, and is named by its SSRC without this bit, which marks a
/// repair.
inline constexpr std::uint32_t kRepairBit = 1;

/// The big-endian number at `at`, which the caller has found to be there.
template <class Number>
Number read(ByteView bytes, size_t at) {
  return static_cast<Number>(ts::big_endian(bytes.subspan(at, sizeof(Number))));
}

template <class Number>
void append(Bytes& bytes, std::type_identity_t<Number> number) {
  for (size_t left = sizeof number; left-- > 0;) bytes.push_back((number >> (8 * left)) & 0xffU);
}

inline std::uint32_t stamp_of(LocalTime time) {
  return std::chrono::floor<Ticks>(time.time_since_epoch()).count();
}

}  // namespace lockstep::rist
