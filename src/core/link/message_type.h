#pragma once

#include <cstdint>

namespace lockstep {

/// The first byte of every sealed message. Its high four bits say which part of a node it is for,
/// and each part numbers its own messages.
enum class Channel : std::uint8_t {
  kLink = 0x00,
  kFeed = 0x10,
  kTree = 0x20,
  kClock = 0x30,
  kTelemetry = 0x40,
  kControl = 0x50,
  kSources = 0x60,
  /// The last: a higher first byte begins a feed's tag.
  kHost = 0x70,
};

constexpr Channel channel_of(std::uint8_t message_type) {
  return static_cast<Channel>(message_type & 0xf0U);
}

}  // namespace lockstep
