#pragma once

// Spreads the change of one long entry among the servers, as BitTorrent would. Each tells the
// others which slices it has, and asks each of them for different ones. So the first holder sends a
// few copies in all, and a slice moves on before the rest has come. journal/log.md has the figures.

#include "core/control/neighbourhood.h"

namespace lockstep {

class Swarm {
 public:
  explicit Swarm(Neighbourhood& around) : around_(around) {}

  /// Each takes the place of the last change. `holder` has all of it.
  void hold(Bytes change, const Digest& digest);
  void fetch(LocalTime now, const Digest& digest, size_t bytes, NodeId holder);

  [[nodiscard]] bool holds(const Digest& digest) const {
    return digest == digest_ && missing_ == 0;
  }
  /// False once it has stalled, or the slices have not added up to the digest.
  [[nodiscard]] bool is_fetching(LocalTime now) const;

  /// Returns the change, if that completes it.
  const Bytes* handle_message(LocalTime now, NodeId from, ByteView message);
  void tick(LocalTime now);

 private:
  struct Partner {
    /// A bit for each run of slices that it has. Empty until it has said.
    Bytes runs;
    /// The slices that it has asked for and has yet to be sent, and the number of that request.
    std::vector<std::uint32_t> owed;
    std::uint32_t their_request = 0;
    /// The slices that were asked of the peer, which has one request at a time.
    std::vector<std::uint32_t> asked;
    std::uint32_t request = 0;
    LocalTime asked_at;
    size_t window = 32;
  };

  void begin(const Digest& digest, bool is_held);
  [[nodiscard]] size_t run_of(size_t slice) const;
  void ask(LocalTime now, NodeId id, Partner& partner, bool tells_anyway);
  void end_request(LocalTime now, Partner& partner);
  void serve(LocalTime now);
  bool take_slice(LocalTime now, ByteView body);

  Neighbourhood& around_;
  Digest digest_{};
  Bytes change_;
  /// By slice.
  std::vector<bool> has_;
  std::vector<std::uint8_t> times_asked_;
  Bytes runs_;
  size_t missing_ = 0;
  LocalTime progress_at_ = kLongAgo;
  std::map<NodeId, Partner> partners_;
  /// The peers that are owed slices, in the order of their turns.
  std::deque<NodeId> turns_;
};

}  // namespace lockstep
