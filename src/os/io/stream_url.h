#pragma once

// URLs are pasted from ffmpeg, srt-live-transmit and librist's tools, so their spellings are taken.
// Every option is honoured or refused: a typo must not become a recording, or an open port.

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tl/expected.hpp>
#include <vector>

#include "core/base/time.h"
#include "core/fec/matrix.h"
#include "core/selection/track_selection.h"
#include "os/io/subnet.h"
#include "os/rist/tuning.h"

namespace lockstep {

enum class Transport : std::uint8_t { kUdp, kRtp, kSrt, kRist, kStandardStream, kFile };

inline constexpr int kMostSrtReceivers = 1000;

/// Where a feed comes from or goes to.
// NOLINTNEXTLINE(clang-analyzer-optin.performance.Padding): grouped by meaning; there are few.
struct StreamUrl {
  /// The URL without its secrets, fit for logs and metrics.
  std::string name;
  Transport transport = Transport::kUdp;
  bool is_input = false;
  std::string host;
  std::uint16_t port = 0;
  /// Transport-stream bytes in an output's datagram.
  size_t datagram_bytes = 1316;
  /// An output spreads each frame over its span.
  bool paced = false;
  /// A paced output sends null packets through a gap in a constant-rate feed.
  bool fills = false;
  /// The edge has a twin, whose output a receiver may merge with this one. The URL does not say so.
  bool is_merged = false;
  /// Moves an output's deadline, later if it is positive.
  Duration offset{};
  /// A UDP or RTP output still takes a frame that the host wakes so late for, which saves
  /// the rest of its group of pictures. It is off because such a frame breaks the promises of the
  /// window and of skew. Turn it on for a decoder whose buffer is longer (journal/late-wakings.md).
  Duration takes_late{};
  /// An SRT or RIST output is sent early by its receiver's buffer, to come out at the deadline.
  bool ahead = false;
  /// The program and the languages that an output has.
  TrackSelection selection;

  /// Something that the operator should hear at the start, or nothing.
  std::string caution;
  /// An interface's name or address: where to join a group, and what a sender or caller binds to.
  std::string interface;
  /// What a sender or caller binds to, or 0 for any.
  std::uint16_t local_port = 0;
  /// It waits at its address, as a UDP or RTP input always does.
  bool listener = false;
  std::optional<int> ttl;
  std::optional<int> tos;
  /// Raises the sizes of the socket's buffers.
  int least_socket_bytes = 0;

  // UDP and RTP.
  /// The only sender that an input takes.
  std::string sender;
  /// Whether other programs may bind the port too. By default they may only in a group.
  std::optional<bool> shares_port;
  bool may_broadcast = true;
  /// Whether this host hears what an output sends to a group.
  bool loops_back = true;
  /// An input that is silent for so long counts as failed, until it has a datagram again.
  Duration silence_fails_after = kForever;
  /// An output leaves it to the kernel or the card to cut a frame into datagrams (UDP_SEGMENT),
  /// which makes the write four or more times as fast. Some drivers accept such sends and lose
  /// them, and a decoder never answers to show that, so by default it is used only where it is
  /// proved safe (offload_check.h). Turn it on elsewhere for a very fast feed, once the decoder has
  /// been seen to play (journal/outputs-and-the-kernel.md).
  std::optional<bool> offload;
  /// SMPTE 2022-1, which repairs losses where nothing can be asked for again. It is off because it
  /// takes two more ports and up to half as many bytes again. Turn it on when the encoder sends it,
  /// or the decoder expects it (journal/smpte-fec.md). An input reads the matrix from the FEC.
  std::optional<fec::Matrix> fec;
  /// By how much an input is delayed for its FEC, which is then its `latency` too. Without it, the
  /// delay is learned.
  std::optional<Duration> fec_delay;

  // SRT and RIST.
  /// The taker that an output is for, if it is not for the edge's own site (base/taker_name.h).
  std::string site;
  std::string passphrase;
  std::optional<int> key_bytes;
  /// In RIST, the CNAME.
  std::string stream_id;
  /// The receiver's buffer.
  Duration latency = 120ms;
  /// SRT agrees on one for the way back too.
  std::optional<Duration> srt_back_latency;
  /// By their places in kSrtTunings.
  std::map<size_t, std::int64_t> srt_tunings;
  std::string srt_packet_filter;
  /// The least that libsrt is given of packets in flight or held.
  int srt_least_packets = 0;
  /// Who may call an SRT listener. Anyone may if it is empty.
  std::vector<Subnet> allowed;
  /// At an SRT listener.
  int most_receivers = 16;
  /// It is one of those that a hub makes for a [takers.NAME]. The URL does not say so.
  bool is_hub_stream = false;
  /// The simple profile, and not the main one.
  bool rist_simple = false;
  rist::Tuning rist;

  // Files.
  std::filesystem::path path;
  bool loop = false;

  [[nodiscard]] bool is_udp() const {
    return transport == Transport::kUdp || transport == Transport::kRtp;
  }
  /// Its receiver shows a frame when it comes, and not by a stamp.
  [[nodiscard]] bool is_timed_by_write() const {
    return is_udp() || transport == Transport::kStandardStream;
  }
  [[nodiscard]] bool has_connection() const {
    return transport == Transport::kSrt || transport == Transport::kRist;
  }
  [[nodiscard]] bool is_srt_listener() const { return transport == Transport::kSrt && listener; }
  /// Only what an SRT port has once for all of its streams or calls.
  [[nodiscard]] StreamUrl srt_port() const;
  /// From a frame's deadline to when this output is given it.
  [[nodiscard]] Duration shift() const { return ahead ? offset - latency : offset; }

  /// Whether the two may have one decoder, encoder or file at their other end.
  [[nodiscard]] bool may_share_peer(const StreamUrl& other) const;
  /// Whether the one must be closed before the other is opened.
  [[nodiscard]] bool may_collide(const StreamUrl& other) const;
  /// Whether two outputs would surely mix their bytes, however they are spelled.
  [[nodiscard]] bool mixes_with(const StreamUrl& other) const;
  /// A port of this host that only one of the two could have. Whichever opened it first would get
  /// the other's encoder or decoder too.
  [[nodiscard]] std::optional<int> port_contested_with(const StreamUrl& other) const;

  bool operator==(const StreamUrl&) const = default;
};

/// The value of a URL's option `site`, whatever is wrong with the rest. Empty if it has none.
std::string site_named_by(std::string_view url);

// These neither resolve nor open anything. A relative path starts at `folder`. An error says how to
// mend the URL and never quotes a secret.

tl::expected<StreamUrl, std::string> parse_input_url(std::string_view url,
                                                     const std::filesystem::path& folder = {});
tl::expected<StreamUrl, std::string> parse_output_url(std::string_view url,
                                                      const std::filesystem::path& folder = {});

}  // namespace lockstep
