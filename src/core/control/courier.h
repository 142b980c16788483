#pragma once

// Carries letters of any length over links, which themselves repeat nothing. A letter arrives whole
// and once, or not at all if the peer is silent for long. A later letter of the same kind to the
// same peer takes the place of one that is still on its way, so nothing queues up.

#include <deque>
#include <map>
#include <set>

#include "core/base/message.h"
#include "core/base/rate_limit.h"
#include "core/control/messages.h"
#include "core/link/links.h"

namespace lockstep {

class Courier {
 public:
  static constexpr size_t kSliceBytes = kSafeMessageBytes - 48;

  explicit Courier(Links& links) : links_(links) {}

  template <class... Parts>
  void send(LocalTime now, NodeId to, Letter kind, const Parts&... parts) {
    post(now, to, kind, encode_body(parts...));
  }
  /// The same, for parts that are encoded already.
  void post(LocalTime now, NodeId to, Letter kind, Bytes body);
  [[nodiscard]] bool is_sending(NodeId to, Letter kind) const { return out_.contains({to, kind}); }
  /// Whether the last such letter was given up, since the peer took no more of it.
  [[nodiscard]] bool has_failed(NodeId to, Letter kind) const {
    return failed_.contains({to, kind});
  }
  /// Whether some of such a letter has come in the last second.
  [[nodiscard]] bool is_receiving(LocalTime now, NodeId from, Letter kind) const;

  struct Delivery {
    Letter kind{};
    Bytes body;
  };
  /// For a slice or its receipt. Returns the letter that it completes.
  std::optional<Delivery> handle_message(LocalTime now, const Peer& from, ByteView message);
  void tick(LocalTime now);
  void forget(NodeId peer);
  /// Whether the pace of long letters allows another now.
  bool take_room_for_slice(LocalTime now);
  /// What the host's feeds leave of its uplink, if that is known. Long letters keep within it.
  void set_spare_bps(std::optional<double> bps);

 private:
  using Key = std::pair<NodeId, Letter>;
  struct Outgoing {
    std::uint64_t number = 0;
    Bytes body;
    std::vector<bool> is_received;
    size_t received = 0;
    size_t next = 0;
    /// The slices that are out, in the order in which they were sent.
    std::deque<std::pair<LocalTime, size_t>> sent;
    LocalTime progress_at;
  };
  struct Incoming {
    std::uint64_t number = 0;
    size_t count = 0;
    /// Empty once it is delivered.
    std::map<size_t, Bytes> slices;
    bool is_delivered = false;
    LocalTime progress_at;
  };

  void send_slices(LocalTime now, const Key& key, Outgoing& letter, size_t most);
  [[nodiscard]] bool has_room_for(const Peer& from, Letter kind, size_t slices) const;

  Links& links_;
  std::map<Key, Outgoing> out_;
  std::map<Key, Incoming> in_;
  std::set<Key> failed_;
  std::uint64_t last_number_ = 0;
  /// For long letters, to all peers together: 45 Mbps, divided by `slowness_`.
  RateLimit slices_{200us, 512};
  int slowness_ = 1;
};

}  // namespace lockstep
