// Many commands run side by side: visits that share one operator's key, controls that the source
// signs, renewals, and a monitor's polls. Any of them may be killed, while servers are cut off and
// restarted. Every Done must stand, no refusal may, and no command may land after one that was
// given once it had ended. The healed set must then take commands again, and promptly.
//
// A renewal empties the history, so each command is known by a ban of its own.

#include <fmt/format.h>

#include "core/control/test_world.h"

namespace lockstep::test {
namespace {

using enum Outcome::Kind;
using Asked = DeskRequest::Kind;

class Door final : public LinkListener {
 public:
  explicit Door(Member& server) : server_(server) { server.links.receive_visitors(*this); }

  void peer_up(LocalTime /*now*/, const Peer& /*peer*/) override {}
  void peer_down(LocalTime /*now*/, NodeId peer) override { server_.control.peer_down(peer); }
  void handle_message(LocalTime now, LocalTime /*arrived*/, const Peer& from, Path /*path*/,
                      ByteView message) override {
    server_.control.handle_visitor(now, from, message);
  }

 private:
  Member& server_;
};

struct Request {
  ControlRecord ban;
  bool renews = false;
  LocalTime began;
  LocalTime ended = kNever;
  /// A command that is killed stays unknown.
  Outcome::Kind outcome = kUnknown;
  /// What its entry was last drafted on, if the command itself signs.
  std::optional<FactMap> seen;

  [[nodiscard]] bool is_in(const FactMap& facts) const {
    return facts.contains(fact::control("cup", ban.kind, ban.subject));
  }
  void end(LocalTime now, Outcome::Kind kind = kUnknown) {
    if (ended == kNever) std::tie(ended, outcome) = std::tuple(now, kind);
  }
};

class Visit final : public LinkHost {
 public:
  Visit(TestNetwork& on, const Member& server, Request& request)
      : LinkHost(on, test_credentials("@anna", Role::kEdge), {}, Presence::kVisitor),
        server_(server.id()),
        request_(request) {
    dialling = {server.address};
  }

  [[nodiscard]] bool has_ended() const { return request_.ended != kNever; }

  void peer_up(LocalTime now, const Peer& /*peer*/) override {
    if (ups++ == 0) read(now);
  }
  void peer_down(LocalTime /*now*/, NodeId peer) override { courier_.forget(peer); }
  LocalTime advance(LocalTime now) override {
    courier_.tick(now);
    return std::min(now + 50ms, LinkHost::advance(now));
  }
  void handle_message(LocalTime now, LocalTime /*arrived*/, const Peer& from, Path /*path*/,
                      ByteView message) override {
    const auto letter = courier_.handle_message(now, from, message);
    if (!letter || has_ended()) return;
    const DeskAnswer answer = decode_body<DeskAnswer>(letter->body).value();
    if (answer.outcome.kind == kOvertaken) return read(now);
    if (answer.outcome.kind == kDone && !has_proposed_) return propose(now, answer);
    request_.end(now, answer.outcome.kind);
  }

 private:
  void read(LocalTime now) {
    has_proposed_ = false;
    courier_.send(now, server_, Letter::kRequest,
                  DeskRequest{.kind = request_.renews ? Asked::kSurvey : Asked::kSettle,
                              .have = log_.position()});
  }
  void propose(LocalTime now, const DeskAnswer& read) {
    has_proposed_ = true;
    log_.merge(read.entries);
    EXPECT_FALSE(request_.is_in(log_.facts())) << request_.ban.subject << " is drafted again";
    request_.seen = log_.facts();
    const Change change{.edits = edits_for_control(log_.facts(), request_.ban, "cup", {}, "a test"),
                        .candidacies = read.candidacies};
    DeskRequest asked{.kind = Asked::kPropose, .made_from = log_.position()};
    asked.entry = request_.renews ? log_.draft_generation(log_.position().generation + 1, change,
                                                          test_authority(), read.keepers)
                                  : log_.draft(change, links.credentials());
    courier_.send(now, server_, Letter::kRequest, asked);
  }

  NodeId server_;
  Request& request_;
  Courier courier_{links};
  DecisionLog log_{links.credentials(), rules_of_decisions()};
  bool has_proposed_ = false;
};

class RandomRequests : public testing::TestWithParam<int>, public MemberSet {
 protected:
  RandomRequests() : MemberSet(seed()) {
    network.one_way = 1ms * (5 + random_.below(100));
    network.loss = random_.between(0, 0.05);
    add("source", Role::kSource);
    for (size_t relays = 2 + random_.below(2); relays > 0; --relays)
      add(fmt::format("relay-{}", relays), Role::kRelay);
    for (Member& server : members) doors_.emplace_back(server);
    network.run_for(4s);
  }

  static std::uint64_t seed() { return operators::shuffled(GetParam()); }
  Member& any_server() { return members[random_.below(members.size())]; }

  void give_command() {
    Request& one = requests_.emplace_back(Request{
        .ban = {.kind = RecordKind::kBan, .subject = fmt::format("command-{}", requests_.size())},
        .began = network.now});
    if (random_.chance(0.35)) {
      return members.front().control.serve(
          network.now,
          {.kind = Asked::kControl,
           .records = {one.ban},
           .is_awaited = [&one] { return one.ended == kNever; }},
          [&one](LocalTime now, const DeskAnswer& answer) { one.end(now, answer.outcome.kind); });
    }
    one.renews = random_.chance(0.15);
    visits_.push_back(std::make_unique<Visit>(network, any_server(), one));
  }

  void poll(Member& server) {
    server.control.serve(network.now,
                         {.kind = Asked::kSettle, .have = server.control.log()->position()},
                         [](LocalTime, const DeskAnswer&) {});
  }

  void take_step() {
    const auto kind = random_.below(20);
    if (kind < 10) return give_command();
    if (kind < 13) return poll(any_server());
    if (kind < 16 && !requests_.empty()) return requests_.back().end(network.now);
    Member& server = any_server();
    if (kind < 19) {
      cut_off.clear();
      if (random_.chance(0.6)) cut_off.insert(server.address);
      return;
    }
    server.restart(server.disk);
    doors_.emplace_back(server);
  }

  void pass(Duration span) {
    std::erase_if(visits_, [](const auto& visit) { return visit->has_ended(); });
    network.run_for(span);
  }

  void play_round() {
    for (int step = 0; step < 20; ++step) {
      take_step();
      pass(1ms * random_.below(random_.chance(0.6) ? 200 : 3000));
    }
    cut_off.clear();
    pass(15s);
    for (Request& one : requests_) one.end(network.now);
    pass(10s);
  }

  void check() {
    const FactMap& facts = members.front().control.log()->facts();
    for (const Request& one : requests_) {
      const bool is_in = one.is_in(facts);
      EXPECT_TRUE(one.outcome == kUnknown || is_in == (one.outcome == kDone))
          << one.ban.subject << (is_in ? " was refused" : " is lost");
      for (const Request& later : requests_) {
        if (!is_in || later.began < one.ended || !later.seen || !later.is_in(facts) ||
            &later == &one)
          continue;
        EXPECT_TRUE(one.is_in(*later.seen))
            << one.ban.subject << " came after " << later.ban.subject;
      }
    }
  }

 private:
  Random random_{~seed()};
  std::deque<Door> doors_;
  std::deque<Request> requests_;
  std::vector<std::unique_ptr<Visit>> visits_;
};

TEST_P(RandomRequests, EveryDoneStandsAndNoneOutlivesItsCaller) {
  SCOPED_TRACE(seed());
  const auto command = [this] { return run(members.front(), editing([](Rights&) {})); };
  ASSERT_EQ(command().kind, kDone);
  for (int round = 0; round < 3 && !HasFailure(); ++round) {
    play_round();
    const Outcome healed = command();
    ASSERT_EQ(healed.kind, kDone) << healed.reason;
    check();
  }
  for (int turn = 0; turn < 15; ++turn) {
    for (int polls = 0; polls < 4; ++polls) ask(members.back(), {.kind = Asked::kSettle});
    const LocalTime began = network.now;
    ASSERT_EQ(command().kind, kDone);
    ASSERT_LT(network.now - began, 5500ms);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRequests, testing::Range(0, 25));

}  // namespace
}  // namespace lockstep::test
