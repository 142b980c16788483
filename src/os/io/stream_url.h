#pragma once

// URLs are pasted from ffmpeg, srt-live-transmit and librist's tools, so their spellings are taken
// and their tuning is passed over. Anything else is refused: a typo must not become a recording, or
// an open port.

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

#include "core/base/time.h"

namespace lockstep {

enum class Transport : std::uint8_t { kUdp, kRtp, kSrt, kRist, kStandardStream, kFile };

/// Where a feed comes from or goes to.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): grouped by meaning; there are few.
struct StreamUrl {
  /// The URL without its secrets, fit for logs and metrics.
  std::string name;
  Transport transport = Transport::kUdp;
  std::string host;
  std::uint16_t port = 0;
  /// Transport-stream bytes in an output's datagram.
  size_t datagram_bytes = 1316;
  /// An output spreads each frame over its span.
  bool paced = false;
  /// Moves an output's deadline, later if it is positive.
  Duration offset{};
  /// An SRT or RIST output is sent early by its receiver's buffer, to come out at the deadline.
  bool ahead = false;

  /// Something that the operator should hear at the start, or nothing.
  std::string caution;
  /// An interface's name or address: where to join a group, and what a sender or caller binds to.
  std::string interface;
  /// What a sender or caller binds to, or 0 for any.
  std::uint16_t local_port = 0;

  // UDP and RTP.
  /// The only sender that an input takes.
  std::string sender;
  std::optional<int> ttl;
  std::optional<int> tos;

  // SRT and RIST.
  bool listener = false;
  std::string passphrase;
  std::optional<int> key_bytes;
  /// In RIST, the CNAME.
  std::string stream_id;
  /// The receiver's buffer.
  Duration latency = 120ms;
  /// By their places in kSrtTunings.
  std::map<size_t, std::int64_t> srt_tunings;
  std::string srt_packet_filter;
  /// The simple profile, and not the main one.
  bool rist_simple = false;
  std::optional<int> rist_kbps;

  // Files.
  std::filesystem::path path;
  bool loop = false;

  /// From a frame's deadline to when this output is given it.
  [[nodiscard]] Duration shift() const { return ahead ? offset - latency : offset; }

  bool operator==(const StreamUrl&) const = default;
};

// These neither resolve nor open anything. A relative path starts at `folder`. An error says how to
// mend the URL and never quotes a secret.

tl::expected<StreamUrl, std::string> parse_input_url(std::string_view url,
                                                     const std::filesystem::path& folder = {});
tl::expected<StreamUrl, std::string> parse_output_url(std::string_view url,
                                                      const std::filesystem::path& folder = {});

}  // namespace lockstep
