#pragma once

// Where one feed's parts meet. Every role has the same ones: a Puller draws symbols from servers
// into the Feed, a Fanout sends them on, and a FeedClock keeps feed time. An edge adds Playouts,
// and a source a Source. So a source that does not lead is just a relay, and a takeover changes no
// wiring. The node holds no rule of the protocol: it hands each message to its part, and runs the
// parts on one timer.
//
// handle_message() and advance() run in the feed's job, beside other feeds' jobs. They write
// nothing that feeds share. What does is left to conclude().

#include <memory>

#include "core/control/policy.h"
#include "core/feed/bookmark.h"
#include "core/feed/frame_output.h"
#include "core/feed/signed_epoch.h"
#include "core/link/message_type.h"
#include "core/link/router.h"
#include "core/node/settings.h"
#include "core/node/status.h"
#include "core/tree/messages.h"
#include "core/tree/ration.h"

namespace lockstep {

namespace io {
struct InputHandover;
struct SlateClip;
}  // namespace io

struct FeedHandover;
class Directory;
class Fanout;
class HeldSeat;
struct LineNote;
class PathMeters;
class Routes;
class Voting;

/// What a node asks of the host that it is part of.
class NodeHost : public EventSink {
 public:
  /// While it says no, a source does not take the lead.
  [[nodiscard]] virtual bool may_lead() const = 0;
  /// While it says no, an edge does not begin to play.
  virtual bool may_begin(LocalTime now) = 0;
  /// Whether an edge has a right to that frame.
  [[nodiscard]] virtual bool may_play(const Frame& frame) const = 0;
  /// The date of the feed's latest `slate on` or `off`.
  [[nodiscard]] virtual std::optional<UtcTime> slate_given() const = 0;
};

/// How a message came.
struct Envelope {
  LocalTime arrived{};
  const Peer* from = nullptr;
  Path path;
  /// Whether the host lets that peer have the feed. Only for a message that asks_for_feed().
  bool may_feed = false;
};

[[nodiscard]] bool asks_for_feed(ByteView message);

/// A part that rides on a node's links without carrying the feed, such as telemetry. Only tick()
/// and the two that see frames may write what feeds share, since the other calls can come from a
/// job.
class NodeService {
 public:
  virtual ~NodeService() = default;
  // Messages of the service's Channel, type byte included.
  virtual void handle_message(LocalTime /*now*/, const Peer& /*from*/, ByteView /*message*/) {}
  virtual void handle_from_node(LocalTime /*now*/, const Sender& /*sender*/, ByteView /*message*/) {
  }
  virtual void handle_from_source(LocalTime /*now*/, ByteView /*message*/) {}
  /// Sees every event that the node reports.
  virtual void observe(const Event& /*event*/) {}
  /// Sees every frame that an edge has output.
  virtual void observe_frame(const Frame& /*frame*/) {}
  /// As observe_frame(), for one that was released after its window. A gap will name it too.
  virtual void observe_late_frame(const Frame& /*frame*/) {}
  /// Called about every 100 ms.
  virtual void tick(LocalTime now) = 0;
};

/// One feed at one source, relay or edge. A Host drives it.
class Node {
 public:
  /// Only an edge needs an `output`.
  Node(const NodeSettings& settings, const FeedSettings& feed, FeedLinks& links, PathMeters& meters,
       const SecretSeed& seed, NodeHost& host, HeldSeat& seat, FrameOutput* output, LocalTime now);
  ~Node();
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  // As in LinkListener.
  void peer_up(LocalTime now, const Peer& peer);
  void peer_down(LocalTime now, NodeId peer);
  [[nodiscard]] LineNote handle_message(LocalTime now, const Envelope& envelope, ByteView message);
  /// Shows the services an event of the whole host's.
  void observe(const Event& event);
  /// The host's date at `now`. Call it at the start and a few times a second.
  void handle_date(LocalTime now, UtcTime host_date, UtcTime date_to_sign);
  /// Where a source's input goes.
  InputSink& input();
  /// What the latency leaves for waits in front of that.
  [[nodiscard]] Duration input_slack() const;
  /// Gives a source the feed's slate, or null. It `is_awaited` until its file has first been read.
  void set_slate(std::shared_ptr<const io::SlateClip> clip, bool is_awaited = false);
  [[nodiscard]] bool has_slate() const;
  [[nodiscard]] bool is_slate_up() const;

  void advance(LocalTime now);
  /// After each job, on the host's thread: writes the paths' meters, cues an edge's frames, and
  /// runs the services.
  void conclude(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;
  /// How long arriving datagrams may wait, so that they are handled in batches.
  [[nodiscard]] Duration patience() const;

  /// Replaces the addresses to contact, as when a name resolves anew.
  void set_join(std::vector<Address> addresses);
  /// Likewise, where others reach this relay or source.
  void set_public_address(const Address& address);
  /// Takes up a source's changed `latency`.
  void set_latency(const FeedSettings& feed);
  void set_policy(const Policy& policy);
  [[nodiscard]] Appetite appetite(LocalTime now) const;
  void set_ration(const Ration& ration);
  /// Whether the host has other feeds, whose messages go in the same datagrams.
  void set_shares_datagrams(bool shares);
  /// Hands a relay's children over to others.
  void drain(LocalTime now);
  [[nodiscard]] bool drained() const;

  [[nodiscard]] const std::string& feed() const;
  /// Null until the first.
  [[nodiscard]] const SignedEpoch* signed_epoch() const;
  /// Tells a source of the newest signed epoch that it held before a restart.
  void recall(const SignedEpoch& signed_epoch);
  /// Lets a source sign without the lease until it meets the other. Returns false if it has no
  /// need.
  bool override_lease(LocalTime now);
  // Of an edge, as in Playout.
  [[nodiscard]] std::optional<Bookmark> bookmark() const;
  void recall(const Bookmark& bookmark);
  /// Of a source, again and again before an upgrade. Returns how long its input waits here, which
  /// is how much more of that the next program needs.
  Duration prepare_handover(LocalTime now, io::InputHandover input);
  /// What the last program's input handed over. It is empty if there was none.
  [[nodiscard]] const io::InputHandover& inherited_input() const;
  // As in Host.
  [[nodiscard]] bool can_hand_over(LocalTime now) const;
  FeedHandover hand_over(LocalTime now, LocalTime plays_until);
  void take_over(LocalTime now, const FeedHandover& handed);
  [[nodiscard]] bool has_played_out(LocalTime now) const;
  /// Whether an edge has any that wait to leave at that shift.
  [[nodiscard]] bool holds_frames(Duration shift) const;
  /// Whether it hears from the source, and at an edge has frames to play and a clock to play by.
  [[nodiscard]] bool carries_feed(LocalTime now) const;
  [[nodiscard]] FeedClock& clock();
  /// Whether it draws the feed.
  [[nodiscard]] bool is_wanted() const;
  /// The date in the source's newest beacon, run on to `now`.
  [[nodiscard]] std::optional<UtcTime> signed_date(LocalTime now) const;
  [[nodiscard]] bool has_fresh_beacon(LocalTime now) const;
  [[nodiscard]] LocalTime beacon_rose_at() const;
  [[nodiscard]] NodeStatus status(LocalTime now) const;

  /// `service` must outlive the node's last call.
  void attach(Channel channel, NodeService& service);
  Router& router();
  Routes& routes();
  /// A source's host spreads its feeds' shortlists over the relays.
  Directory& directory();
  /// The host sends for it, since all feeds share its lines.
  Fanout& fanout();
  /// The host carries the calls and ballots that cannot go through the feed.
  Voting& voting();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
