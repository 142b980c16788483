// Operators call hosts behind relays, over lossy paths, while hosts restart and keys are revoked.
// One relay lies: it records all that it passes on, and plays it again, to any host and at any
// time.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>

#include "core/link/test_network.h"
#include "core/remote/remote_call.h"
#include "core/remote/remote_desk.h"

namespace lockstep::test {
namespace {

using enum RemoteAnswer::Kind;

/// Who did what, by the request's remark.
using Deeds = std::multimap<std::string, std::pair<std::string, LocalTime>>;

std::string report_for(const RemoteRequest& request) {
  return request.host + std::string(request.lines, 's') + request.remark;
}

class CalledHost final : public LinkHost {
 public:
  CalledHost(TestNetwork& test_network, Credentials key, std::optional<Address> at, Deeds& deeds)
      : LinkHost(test_network, std::move(key), at), deeds_(deeds) {
    links.receive_visitors(door_);
    links.set_host_date(network.now, kTestDate);
    desk_.set_program({"1.0"});
  }

  void handle_message(LocalTime now, LocalTime /*arrived*/, const Peer& from, Path /*path*/,
                      ByteView message) override {
    if (RemoteMessage{message[0]} != RemoteMessage::kPacket) return;
    seen.emplace_back(message.begin(), message.end());
    desk_.handle_message(now, from, message);
  }
  LocalTime advance(LocalTime now) override {
    desk_.tick(now);
    for (const auto& [call, request, caller] : desk_.take_tasks()) {
      deeds_.emplace(request.remark, std::pair(links.credentials().certificate.name, now));
      if (request.action == RemoteAction::kRestart) {
        wants_restart = true;
      } else {
        desk_.answer(call, {kDone, report_for(request)});
      }
    }
    return LinkHost::advance(now);
  }

  std::vector<Bytes> seen;
  bool wants_restart = false;
  /// It passes no request on, though it still sees them.
  bool holds_requests = false;

 private:
  struct Door final : LinkListener {
    explicit Door(CalledHost& owner) : host(owner) {}
    void peer_up(LocalTime /*now*/, const Peer& /*peer*/) override {}
    void peer_down(LocalTime /*now*/, NodeId /*peer*/) override {}
    void handle_message(LocalTime now, LocalTime /*arrived*/, const Peer& from, Path /*path*/,
                        ByteView message) override {
      host.seen.emplace_back(message.begin(), message.end());
      if (!host.holds_requests ||
          decode_body<RemotePacket>(message.subspan(1))->step != RemotePacket::Step::kRequest)
        host.desk_.handle_visitor(now, from, message);
    }
    CalledHost& host;
  };

  Deeds& deeds_;
  Door door_{*this};
  Control control_{links, *this, seed_of("control")};
  RemoteDesk desk_{links, control_, *this, digest_of(encode(network.random.next()))};
};

class Caller final : public LinkHost {
 public:
  Caller(TestNetwork& test_network, Credentials key, RemoteRequest asked)
      : LinkHost(test_network, std::move(key), {}, Presence::kVisitor), request(std::move(asked)) {}

  void peer_up(LocalTime /*now*/, const Peer& peer) override { servers_.push_back(peer.id); }
  void handle_message(LocalTime now, LocalTime /*arrived*/, const Peer& from, Path /*path*/,
                      ByteView message) override {
    if (const auto packet = decode_body<RemotePacket>(message.subspan(1)))
      call.handle_packet(now, from.id, *packet);
  }
  LocalTime advance(LocalTime now) override {
    if (call.answer()) return kNever;
    call.tick(now, servers_);
    return std::min(now + 50ms, LinkHost::advance(now));
  }

  RemoteRequest request;
  RemoteCall call{links, request, digest_of(encode(network.random.next())), network.now};

 private:
  std::vector<NodeId> servers_;
};

class RemoteCalls : public testing::TestWithParam<int> {
 protected:
  RemoteCalls() {
    network_.one_way = 1ms * (5 + random_.below(120));
    network_.loss = random_.between(0, 0.1);
    for (const char* name : {"liar", "relay", "oslo", "rome"}) {
      const Role role = hosts_.size() < 2 ? Role::kRelay : Role::kEdge;
      hosts_.push_back(std::make_unique<CalledHost>(network_, test_credentials(name, role),
                                                    std::nullopt, deeds_));
      if (role == Role::kRelay) servers_.push_back(hosts_.back()->address);
    }
    for (const auto& host : hosts_) introduce(*host);
    pass(2s);
  }

  /// The relays know of no revocation and no date, so the edges must judge for themselves.
  void introduce(CalledHost& host) {
    if (host.address != servers_.front()) host.dialling = servers_;
    if (host.links.credentials().certificate.role != Role::kEdge) return;
    host.links.revoke(network_.now, node_id("@gone"), kTestDate);
    host.links.set_date(network_.now, kTestDate);
  }

  void restart(std::unique_ptr<CalledHost>& host) {
    const auto [key, address] = std::pair(host->links.credentials(), host->address);
    host.reset();
    host = std::make_unique<CalledHost>(network_, key, address, deeds_);
    introduce(*host);
  }

  void pass(Duration span) {
    for (const LocalTime end = network_.now + span; network_.now < end;) {
      network_.run_for(200ms);
      for (auto& host : hosts_) {
        if (host->wants_restart) restart(host);
      }
    }
  }

  Caller& call(const Credentials& key, const std::string& host, RemoteAction action) {
    const auto lines = static_cast<std::uint32_t>(random_.below(random_.chance(0.2) ? 50'000 : 99));
    Caller& caller = callers_.emplace_back(
        network_, key,
        RemoteRequest{host, action, lines, fmt::format("the secret of call {}", callers_.size())});
    caller.dialling = servers_;
    return caller;
  }

  const RemoteAnswer& await(const Caller& caller) {
    while (!caller.call.answer()) pass(200ms);
    return *caller.call.answer();
  }

  /// To the host that each was for, or to the other.
  void replay(size_t count) {
    CalledHost& liar = *hosts_.front();
    for (; count > 0 && !liar.seen.empty(); --count) {
      const ByteView message = liar.seen[random_.below(liar.seen.size())];
      RemotePacket packet = decode_body<RemotePacket>(message.subspan(1)).value();
      if (random_.chance(0.3)) packet.host = node_id(random_.chance(0.5) ? "oslo" : "rome");
      if (random_.chance(0.2) && !packet.sealed.empty())
        packet.sealed[random_.below(packet.sealed.size())] ^= 1U;
      liar.links.send(network_.now, packet.host, encode_message(RemoteMessage::kPacket, packet));
    }
  }

  Credentials any_bad_key() {
    Credentials stolen_certificate = test_credentials("@anna", Role::kEdge);
    stolen_certificate.secret = seed_of("another");
    const std::array keys{
        test_credentials("@gone", Role::kEdge),
        test_credentials("@old", Role::kEdge, kTestDate - (24h * 400)),
        test_credentials("rome", Role::kEdge), stolen_certificate,
        Authority{"cup", seed_of("other")}.admit("@anna", Role::kEdge, {}, {}, kTestDate + 24h)};
    return keys.at(random_.below(keys.size()));
  }

  const Credentials anna_ = test_credentials("@anna", Role::kEdge);
  TestNetwork network_{static_cast<std::uint64_t>(GetParam())};
  Random random_{~static_cast<std::uint64_t>(GetParam())};
  Deeds deeds_;
  std::vector<Address> servers_;
  std::vector<std::unique_ptr<CalledHost>> hosts_;
  std::deque<Caller> callers_;
};

TEST_P(RemoteCalls, AreDoneOnceAtTheirHostAndOnlyForAGoodKey) {
  for (int step = 0; step < 30; ++step) {
    const auto action = random_.chance(0.3) ? RemoteAction::kRestart : RemoteAction::kLogs;
    call(random_.chance(0.6) ? anna_ : any_bad_key(), random_.chance(0.5) ? "oslo" : "rome",
         action);
    replay(random_.below(20));
    if (random_.chance(0.1)) restart(hosts_[1 + random_.below(3)]);
    pass(1ms * random_.below(3000));
  }
  size_t done = 0;
  for (const Caller& caller : callers_) {
    const RemoteAnswer& answer = await(caller);
    const RemoteRequest& request = caller.request;
    const bool is_good = caller.links.credentials().secret == anna_.secret;
    const bool may_be_done = is_good && (answer.kind == kDone || answer.kind == kUnknown);
    ASSERT_LE(deeds_.count(request.remark), may_be_done ? 1 : 0) << answer.text;
    if (const auto deed = deeds_.find(request.remark); deed != deeds_.end()) {
      EXPECT_EQ(deed->second.first, request.host);
    }
    if (answer.kind != kDone || request.action != RemoteAction::kLogs) continue;
    EXPECT_EQ(answer.text, report_for(request));
    ++done;
  }
  EXPECT_GE(done, 3);
  const size_t deeds = deeds_.size();
  for (int step = 0; step < 50; ++step) {
    replay(10);
    pass(200ms);
  }
  EXPECT_EQ(deeds_.size(), deeds);
  for (const Bytes& message : hosts_.front()->seen)
    ASSERT_EQ(text_of(message).find("the secret"), std::string::npos);
}

TEST_P(RemoteCalls, ReachEveryRoleAndSeeARestartThrough) {
  for (const char* host : {"oslo", "relay"}) {
    EXPECT_EQ(await(call(anna_, host, RemoteAction::kRestart)).kind, kDone) << host;
    EXPECT_EQ(await(call(anna_, host, RemoteAction::kLogs)).kind, kDone) << host;
  }
  EXPECT_EQ(deeds_.size(), 4);
  EXPECT_EQ(await(call(anna_, "nobody", RemoteAction::kLogs)).kind, kSilent);
}

TEST_P(RemoteCalls, ThatARelayHoldsBackExpire) {
  servers_.resize(1);
  CalledHost& liar = *hosts_.front();
  liar.holds_requests = true;
  for (const Duration delay : {RemoteRequest::kLife + 1s, Duration()}) {
    callers_.clear();
    pass(1s);
    liar.seen.clear();
    call(anna_, "oslo", RemoteAction::kLogs);
    const auto is_request = [](ByteView message) {
      return decode_body<RemotePacket>(message.subspan(1))->step == RemotePacket::Step::kRequest;
    };
    ASSERT_TRUE(network_.run_until([&] { return std::ranges::any_of(liar.seen, is_request); }, 8s));
    const Bytes request = *std::ranges::find_if(liar.seen, is_request);
    pass(delay);
    for (int copy = 0; copy < 8; ++copy) liar.links.send(network_.now, node_id("oslo"), request);
    pass(1s);
    EXPECT_EQ(deeds_.size(), delay > 0s ? 0 : 1);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RemoteCalls, testing::Range(0, 8));

}  // namespace
}  // namespace lockstep::test
