#pragma once

// An operator's visit to the servers' desks. Each call blocks until it is done, and repeats what is
// not answered.

#include <functional>
#include <map>
#include <set>

#include "app/config/config.h"
#include "app/console/server_desk.h"
#include "core/control/plan_desk.h"
#include "core/remote/remote_call.h"
#include "os/net/udp_receiver.h"
#include "os/net/udp_sender.h"

namespace lockstep {

struct NoServer : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class DeskVisit final : public ServerDesk, DatagramSink, LinkListener, EventSink {
 public:
  using Receipts = std::map<NodeId, PlanReceipt>;

  /// Throws NoServer, or std::runtime_error if it is refused, unless a server answers at one of
  /// `places`.
  DeskVisit(const Signer& signer, std::span<const HostPort> places);

  DeskAnswer ask(DeskRequest request) override;
  Latencies latencies_of(const std::set<std::string>& feeds) override;
  /// The server that ask() goes to, in place of the first that answered.
  void turn_to(NodeId server) { server_ = server; }

  /// A host that has shared its key goes on under another name. From now on it answers for `name`
  /// in a roll call, unless one of that very name does.
  void allow_for_renaming(const std::string& name);
  /// Asks each host until its receipt `is_final`, for at most `limit`. Returns the last of each.
  Receipts call_roll(const std::vector<NodeId>& hosts, Duration limit,
                     const std::function<bool(const PlanReceipt&)>& is_final);
  /// Makes the calls side by side, through every server that the first one lists. `tell` gets each
  /// request's place and its answer, as that comes.
  void call_hosts(std::span<const RemoteRequest> requests,
                  const std::function<void(size_t, const RemoteAnswer&)>& tell);
  RemoteAnswer call_host(const RemoteRequest& request);
  /// Keeps the links up meanwhile.
  void wait(Duration span) {
    run(span, [](LocalTime /*now*/) { return false; });
  }
  /// In the order in which they answered.
  [[nodiscard]] const std::vector<NodeId>& servers() const { return servers_; }
  /// What each of them takes the date to be.
  [[nodiscard]] std::vector<UtcTime> dates() const;
  /// Why the last handshake was turned down, which a server may do after it seemed to succeed.
  [[nodiscard]] const std::string& refusal() const { return refusal_; }
  [[nodiscard]] const Credentials& key() const { return links_.credentials(); }

 private:
  /// Calls `step` every few milliseconds until it returns true, and says whether it did in time.
  bool run(Duration limit, const std::function<bool(LocalTime)>& step);
  /// Empty while the link to the chosen server stands.
  [[nodiscard]] std::string refusal_of_server() const;
  [[nodiscard]] std::vector<NodeId> other_names_of(const std::set<NodeId>& hosts) const;
  void take_server_page(LocalTime now, NodeId from, ByteView body);
  void ask_for_receipts(LocalTime now, NodeId server, std::span<const NodeId> hosts);

  MutableBytes add_datagram(LineIndex /*line*/, const Address& to, size_t size) override {
    return sender_.add(to, size);
  }
  void peer_up(LocalTime /*now*/, const Peer& peer) override {
    if (peer.role() != Role::kEdge) servers_.push_back(peer.id);
  }
  void peer_down(LocalTime /*now*/, NodeId peer) override {
    std::erase(servers_, peer);
    courier_.forget(peer);
  }
  void handle_message(LocalTime now, LocalTime arrived, const Peer& from, Path path,
                      ByteView message) override;
  void report(Event event) override;

  UdpSocket socket_{Address{}};
  UdpReceiver receiver_{socket_};
  UdpSender sender_{socket_};
  Links links_;
  std::vector<Address> addresses_;
  std::vector<NodeId> servers_;
  std::string refusal_;
  /// By address.
  std::set<std::string> refusers_;
  /// The host that each other name stands for.
  std::map<NodeId, NodeId> renamed_;

  std::vector<PlanReceipt> receipts_;
  /// Each is emptied once it has been told.
  std::vector<std::optional<RemoteCall>> calls_;
  bool has_all_addresses_ = false;
  Latencies latencies_;
  Courier courier_{links_};
  NodeId server_{};
  /// The number of the last request.
  std::uint64_t asked_ = 0;
  std::optional<DeskAnswer> answer_;
};

}  // namespace lockstep
