#pragma once

// A hub is an edge that serves takers from one SRT port: `srt_listen`, and a [takers.NAME] for
// each. A taker has a stream for its channel and one for every feed of the hub, so that a right
// which is given on the day needs no new file. Rights decide which of them carry anything.

#include "app/config/document.h"
#include "os/io/stream_url.h"

namespace lockstep {

inline constexpr std::string_view kDefaultSrtListen = ":9000";
inline constexpr size_t kMostHubTakers = 256;

struct HubTaker {
  /// Its `site` and its stream id are the taker's name.
  StreamUrl channel;
  /// What that carries before any match or switch. It may be empty.
  std::string first_feed;
  /// For the feeds of which it gets other programs or languages than `channel` selects.
  std::map<std::string, TrackSelection, std::less<>> selections;

  [[nodiscard]] const std::string& name() const { return channel.site; }
  [[nodiscard]] StreamUrl stream_of(std::string_view feed) const;
};

/// Complains of what is wrong. `listen` is the key `srt_listen`.
std::vector<HubTaker> read_hub_takers(const Setting& takers, const std::optional<Setting>& listen);

/// Stands for the whole of the takers' port, which no other output may have.
StreamUrl port_of(const HubTaker& taker);

}  // namespace lockstep
