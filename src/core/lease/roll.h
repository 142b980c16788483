#pragma once

// Who votes on a feed's lease, and what each node stores of that.

#include <algorithm>

#include "core/crypto/credentials.h"
#include "core/crypto/signed.h"

namespace lockstep {

/// A voter's name in four bytes, so that a roll fits in one message.
enum class Seat : std::uint32_t {};
constexpr Seat seat_of(NodeId node) { return static_cast<Seat>(node); }

struct LeaseRoll {
  static constexpr std::string_view kPurpose = "lockstep roll";

  struct Source {
    std::string name;
    /// Of its key, which shows whether that has been revoked.
    UtcTime issued{};

    [[nodiscard]] NodeId id() const { return node_id(name); }
    bool operator==(const Source&) const = default;
    static auto fields(auto& self) { return std::tie(self.name, self.issued); }
  };

  /// From 1.
  std::uint32_t version = 0;
  /// The first wins a tie.
  std::vector<Source> sources;
  /// Both sorted.
  std::vector<Seat> relays;
  std::vector<Seat> edges;
  Certificate author;
  /// Half of its relays, if it has several, keep a fenced source on air, and the other source needs
  /// more than half. Release 0.5.0 counts the other way round, so every source must know of this.
  bool does_half_hold_fence = false;

  [[nodiscard]] size_t size() const { return relays.size() + edges.size(); }
  [[nodiscard]] bool seats(Seat seat) const {
    return std::ranges::binary_search(relays, seat) || std::ranges::binary_search(edges, seat);
  }
  [[nodiscard]] bool lists(NodeId source) const {
    return std::ranges::count(sources, source, &Source::id) > 0;
  }

  static auto fields(auto& self) {
    return std::tie(self.version, self.sources, self.relays, self.edges, self.author,
                    self.does_half_hold_fence);
  }
};

/// A voter's word that it has followed one source while the sources were apart. It gives no other
/// until it holds a later roll, which takes a meeting of the sources.
struct Siding {
  NodeId source{};
  /// The version of that source's roll.
  std::uint32_t roll = 0;

  bool operator==(const Siding&) const = default;
  static auto fields(auto& self) { return std::tie(self.source, self.roll); }
};

/// What a node keeps on its disk of one feed's lease. It passes from one release to the next, so it
/// can only grow.
struct LeasePapers {
  std::optional<Signed<LeaseRoll>> roll;
  /// A source that is sure of the roll has told this voter of it. One that has lost its disk may
  /// have forgotten a later roll, so its votes do not count until then.
  bool is_briefed = false;
  std::optional<Siding> siding;

  // Only a source has the rest.
  /// The roll before, until the other sources are known to have the new one.
  std::optional<Signed<LeaseRoll>> previous;
  /// Most of the roll has sided with this source.
  bool is_fenced = false;
  bool is_overridden = false;
  /// Its votes may last longer than any call that it finds after a restart would show.
  bool gives_long_votes = false;

  [[nodiscard]] std::uint32_t version() const { return roll ? roll->body.version : 0; }

  /// Returns false if `newer` is not.
  bool adopt(Signed<LeaseRoll> newer) {
    if (newer.body.version <= version()) return false;
    if (siding && siding->roll < newer.body.version) siding.reset();
    roll = std::move(newer);
    previous.reset();
    is_fenced = false;
    return true;
  }

  static auto fields(auto& self) {
    return std::tie(self.roll, self.is_briefed, self.siding, self.previous, self.is_fenced,
                    self.is_overridden, self.gives_long_votes);
  }
};

}  // namespace lockstep
