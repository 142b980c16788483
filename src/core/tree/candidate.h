#pragma once

#include "core/feed/arrivals.h"
#include "core/feed/bottleneck.h"
#include "core/tree/path_meter.h"

namespace lockstep {

/// The short last symbols of frames that have come since the last packet of full size.
struct BareTails {
  unsigned frames = 0;
  unsigned symbols_before = 0;
  /// Of those, the ones known to be lost: the first frame's may have come.
  unsigned symbols_lost = 0;

  void add(std::uint16_t index) {
    symbols_lost += frames > 0 ? index : 0;
    frames += index > 0 ? 1 : 0;
    symbols_before += index;
  }
  /// Even a burst does not take so many full packets in a row and spare the short ones.
  [[nodiscard]] bool are_too_many() const { return frames >= 4 && symbols_before >= 14; }
  /// Too little to leave a parent for, but enough to tell why a path is bad.
  [[nodiscard]] bool are_telling() const { return symbols_lost >= 14; }
};

/// A relay or source that this node might take the feed from, and all that it knows of it.
struct Candidate {
  NodeId id{};
  Role role = Role::kRelay;
  /// Empty until it has answered.
  std::string name;
  std::string region;
  Use use = Use::kCandidate;
  /// In use in some way, and so not to be replaced by another candidate.
  bool held = false;
  LocalTime added_at{};

  PathMeter path;
  LocalTime probed_at = kLongAgo;
  Offer offer;
  /// The newest epoch and beacon that it has offered, which a restart does not take back.
  Frontier furthest;
  /// The last offer that answered a probe, and so showed that we are heard.
  LocalTime answered_at = kLongAgo;
  /// Its last offer or feed packet.
  LocalTime heard_at = kLongAgo;
  /// Its last offer was further behind us than its distance explains.
  bool lagging = false;

  Arrivals arrivals;
  Bottleneck bottleneck;
  /// What the other servers leave it of this node's stated downlink.
  std::optional<double> downlink_bps;
  /// The newest capture time that it has sent us, and when that last rose.
  FeedTime delivered{};
  LocalTime delivered_at = kLongAgo;
  /// Its last symbol or parity, however old the frame.
  LocalTime served_at = kLongAgo;
  BareTails tails;
  /// The newest that it claimed on becoming the parent. Catching up starts from older frames.
  FeedTime credited{};
  std::uint16_t feedback_count = kFirstShortCount;
  LocalTime feedback_at = kLongAgo;
  LocalTime released_at = kLongAgo;

  /// When it last failed us, and how often it has lately.
  LocalTime failed_at = kLongAgo;
  unsigned failures = 0;
  /// Not to be moved to for a mere gain until then.
  LocalTime shunned_until = kLongAgo;
  /// Likewise, but through no fault of its own: orphans are to stay spread.
  LocalTime passed_over_until = kLongAgo;
  /// It sent what the source did not sign.
  LocalTime distrusted_until = kLongAgo;
  LocalTime rejected_at = kLongAgo;
  unsigned offences = 0;

  [[nodiscard]] bool runs_through(NodeId node) const {
    return std::ranges::find(offer.path, node) != offer.path.end();
  }
  /// It had frames when it was last heard, and so owes a pulse in any pause.
  [[nodiscard]] bool was_flowing() const { return heard_at < delivered_at + 1s; }
  [[nodiscard]] bool leads() const { return role == Role::kSource && offer.path.size() == 1; }
  [[nodiscard]] double loss() const {
    return use == Use::kParent ? std::max(arrivals.steady_loss(), path.loss() / 2) : path.loss();
  }
};

}  // namespace lockstep
