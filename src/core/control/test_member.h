#pragma once

#include "core/control/test_operator.h"

namespace lockstep::test {

/// A host that has links and decisions, and no feed.
class Member : public LinkHost {
 public:
  Member(TestNetwork& test_network, Credentials credentials,
         std::optional<Address> own_address = {}, Control::Stored stored = {})
      : LinkHost(test_network, std::move(credentials), own_address), disk(std::move(stored)) {
    control.handle_date(network.now, kTestDate);
    control.restore(network.now, disk);
  }
  Member(TestNetwork& test_network, const std::string& name, Role role = Role::kRelay)
      : Member(test_network, test_credentials(name, role)) {}

  void peer_up(LocalTime now, const Peer& peer) override { control.peer_up(now, peer); }
  void peer_down(LocalTime /*now*/, NodeId peer) override { control.peer_down(peer); }
  void handle_message(LocalTime now, LocalTime /*arrived*/, const Peer& from, Path /*path*/,
                      ByteView message) override {
    if (channel_of(message[0]) != Channel::kControl) return;
    control_bytes += message.size();
    Bytes heard(message.begin(), message.end());
    if (ControlMessage{heard[0]} == falsified) heard.back() ^= 1U;
    control.handle_message(now, from, heard);
  }
  [[nodiscard]] std::vector<Bytes> notices_for(const Certificate& refused) const override {
    return control.notices_for(refused);
  }
  void handle_notice(LocalTime now, ByteView notice) override {
    control.handle_notice(now, notice);
  }
  LocalTime advance(LocalTime now) override {
    if (is_starting_ && work_takes_) work_slowly(work_takes_->first, work_takes_->second);
    if (now >= work_ends_at_) {
      work_ends_at_ = kNever;
      std::exchange(work_, nullptr)();
      control.finish_work(now);
    }
    if (now >= tick_at_) {
      tick_at_ = now + 100ms;
      control.tick(now);
    }
    // As a host's feeds do, it keeps its links heard.
    if (greetings_.allow(now)) {
      for (const Peer* peer : links.peers()) links.send(now, peer->id, encode(Channel::kHost));
    }
    if (!is_disk_full) control.store_at_once(now, disk);
    return std::min({LinkHost::advance(now), tick_at_, work_ends_at_});
  }
  /// What it does aside now takes a random time between these. As in the program, a start's own
  /// work is done before the first turn.
  void work_slowly(Duration least, Duration most) {
    work_takes_ = {least, most};
    is_starting_ = false;
    control.work_aside([=, this](std::function<void()> work) {
      work_ = std::move(work);
      work_ends_at_ =
          network.now + least + Duration(network.random.below((most - least).count() + 1));
    });
  }

  [[nodiscard]] const std::string& name() const { return links.credentials().certificate.name; }
  [[nodiscard]] Policy policy() const { return control.policy_for("cup", kTestDate); }
  [[nodiscard]] bool allows(const std::string& edge, const std::string& feed = "cup") const {
    return control.rights().allows(node_id(edge), feed, kTestDate);
  }
  /// Starts it again with that disk. References to it stay good.
  void restart(Control::Stored stored) {
    TestNetwork& on = network;
    const auto [key, at, targets] = std::tuple(links.credentials(), address, dialling);
    const auto work_takes = work_takes_;
    std::destroy_at(this);
    std::construct_at(this, on, key, at, std::move(stored))->dialling = targets;
    work_takes_ = work_takes;
  }

  Control::Stored disk;
  bool is_disk_full = false;
  /// Its peers lie in each message of this type.
  std::optional<ControlMessage> falsified;
  /// As if it were a source of those feeds.
  LeastLatencies least_latencies;
  Control control{links,
                  *this,
                  digest_of(encode(network.random.next())),
                  {.least_latencies = [this] { return least_latencies; }}};
  size_t control_bytes = 0;

 private:
  LocalTime tick_at_ = kLongAgo;
  RateLimit greetings_{1s};
  std::optional<std::pair<Duration, Duration>> work_takes_;
  bool is_starting_ = true;
  std::function<void()> work_;
  LocalTime work_ends_at_ = kNever;
};

/// Every host calls every server that was added before it.
class MemberSet {
 public:
  explicit MemberSet(std::uint64_t seed = 1) : network(seed) {
    network.tamper = [this](const Datagram& datagram) {
      return cut_off.contains(datagram.from) == cut_off.contains(datagram.to);
    };
  }

  Member& add(const std::string& name, Role role) {
    Member& member = members.emplace_back(network, name, role);
    member.dialling = servers_;
    if (role != Role::kEdge) servers_.push_back(member.address);
    return member;
  }
  /// Runs until the command has ended.
  Outcome run(Member& server, Command::Draft draft, Signer signer = test_authority()) {
    const auto command =
        Command::give(network.now, server.control, std::move(draft), std::move(signer));
    network.run_until([&] { return command->outcome.has_value(); }, 1min);
    return command->outcome.value();
  }
  DeskAnswer ask(Member& server, DeskRequest request) {
    std::optional<DeskAnswer> answer;
    server.control.serve(network.now, std::move(request),
                         [&](LocalTime, DeskAnswer given) { answer = std::move(given); });
    network.run_until([&] { return answer.has_value(); }, 1min);
    return answer.value();
  }

  TestNetwork network;
  std::deque<Member> members;
  /// They reach only each other.
  std::set<Address> cut_off;

 private:
  std::vector<Address> servers_;
};

}  // namespace lockstep::test
