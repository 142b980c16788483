#pragma once

#include <memory>

#include "core/feed/frame_output.h"
#include "core/link/message_type.h"
#include "core/link/router.h"
#include "core/node/settings.h"
#include "core/node/status.h"
#include "core/tree/policy.h"

namespace lockstep {

/// The world around a node: the program, or the simulator.
class NodeHost : public DatagramSink, public EventSink, public FrameOutput {};

/// A part that rides on a node's links without carrying the feed, such as telemetry.
class NodeService {
 public:
  virtual ~NodeService() = default;
  // Messages of the service's Channel, type byte included.
  virtual void handle_message(LocalTime /*now*/, const Peer& /*from*/, ByteView /*message*/) {}
  virtual void handle_from_node(LocalTime /*now*/, const Sender& /*sender*/, ByteView /*message*/) {
  }
  virtual void handle_from_source(LocalTime /*now*/, ByteView /*message*/) {}
  virtual void peer_up(LocalTime /*now*/, const Peer& /*peer*/) {}
  /// While any service says no, the peer's requests for the feed are ignored.
  virtual bool may_feed(LocalTime /*now*/, const Peer& /*peer*/) { return true; }
  /// While any service says no, a source does not take the lead.
  [[nodiscard]] virtual bool may_lead() const { return true; }
  /// Sees every event that the node reports.
  virtual void observe(const Event& /*event*/) {}
  /// Sees every frame that an edge has output.
  virtual void observe_frame(const Frame& /*frame*/) {}
  /// Called about every 100 ms.
  virtual void tick(LocalTime now) = 0;
};

/// One source, relay or edge, with no sockets, clocks, threads or OS randomness.
///
/// Hand it everything that has arrived, then call advance(), send what it gave the host, and sleep
/// until next_wake() or the next arrival. `now` never goes back.
class Node {
 public:
  Node(NodeSettings settings, const Credentials& credentials, const SecretSeed& seed,
       NodeHost& host, LocalTime now);
  ~Node();
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  /// `arrived` is when the datagram reached the machine, and never too early.
  void handle_datagram(LocalTime now, LocalTime arrived, LineIndex line, const Address& from,
                       MutableBytes datagram);
  /// The host's date at `now`. Call it at the start and a few times a second.
  void handle_date(LocalTime now, UtcTime date);
  /// Where a source's input goes.
  Framer& input();

  void advance(LocalTime now);
  [[nodiscard]] LocalTime next_wake() const;
  /// How long arriving datagrams may wait, so that they are handled in batches.
  [[nodiscard]] Duration patience() const;

  /// Replaces the addresses to contact, as when a name resolves anew.
  void set_join(std::vector<Address> addresses);
  /// Likewise, where others reach this relay or source.
  void set_public_address(const Address& address);
  void set_policy(const Policy& policy);
  /// Hands a relay's children over to others.
  void drain(LocalTime now);
  [[nodiscard]] bool drained() const;

  [[nodiscard]] NodeStatus status(LocalTime now) const;

  /// `service` must outlive the node's last call.
  void attach(Channel channel, NodeService& service);
  Links& links();
  Router& router();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
