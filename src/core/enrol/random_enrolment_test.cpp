// Blank hosts race for codes at different servers, over lossy paths, while servers restart and are
// cut off. Some codes are wrong, expired or cancelled, or are for a host that is revoked.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "core/control/test_member.h"
#include "core/enrol/applicant.h"
#include "core/enrol/registrar.h"

namespace lockstep::test {
namespace {

/// A server's port, as blank hosts see it.
class Counter final : public TestHost, DatagramSink {
 public:
  explicit Counter(Member& member)
      : TestHost(member.network, member.network.new_address()), server(member) {
    reopen();
  }

  void reopen() {
    DatagramSink& sink = *this;
    registrar_.emplace(server.links, server.control, sink, server,
                       digest_of(encode(network.random.next())));
  }
  void receive(LocalTime now, LineIndex line, const Address& from, MutableBytes datagram) override {
    allowance_ = datagram.size();
    registrar_->handle_datagram(now, line, from, datagram);
    allowance_ = 0;
  }
  LocalTime advance(LocalTime now) override {
    registrar_->tick(now);
    return next_on_grid(now, 100ms);
  }

  Member& server;

 private:
  MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) override {
    EXPECT_LE(size, std::exchange(allowance_, 0));
    return post(line, to, size);
  }

  std::optional<Registrar> registrar_;
  size_t allowance_ = 0;
};

struct Invited {
  EnrolmentCode code;
  Ticket ticket;
  HostFolder folder;
  bool is_good = true;
};

class BlankHost final : public TestHost {
 public:
  BlankHost(Counter& counter, const Invited& with, const SecretSeed& own)
      : TestHost(counter.network, counter.network.new_address()),
        invited(with),
        secret(own),
        server_(counter.address) {}

  void receive(LocalTime now, LineIndex /*line*/, const Address& /*from*/,
               MutableBytes datagram) override {
    if (!has_ended(now)) applicant.handle_datagram(now, datagram);
  }
  LocalTime advance(LocalTime now) override {
    if (has_ended(now)) return kNever;
    for (const Bytes& question : applicant.take_questions(now))
      std::ranges::copy(question, post(0, server_, question.size()).begin());
    return next_on_grid(now, 100ms);
  }
  [[nodiscard]] bool has_ended(LocalTime now) const {
    return applicant.folder() || !applicant.failure(now).empty();
  }

  const Invited& invited;
  SecretSeed secret;
  Applicant applicant{invited.code, secret, network.now};

 private:
  Address server_;
};

class Enrolment : public testing::TestWithParam<int>, public MemberSet {
 protected:
  Enrolment() : MemberSet(GetParam()) {
    network.one_way = 1ms * (5 + random_.below(120));
    network.loss = random_.between(0, 0.1);
    for (int index = 0; index < 4; ++index) {
      const Role role = index == 0 ? Role::kSource : Role::kRelay;
      counters_.emplace_back(add(fmt::format("server-{}", index), role));
    }
    network.run_for(4s);
  }

  Invited& issue(const Authority& authority, UtcTime expires) {
    const std::string name = fmt::format("shop-{}", invited_.size());
    const HostFolder folder{std::string(random_.below(30'000), 's'), "the key of " + name};
    auto [code, ticket] = EnrolmentCode::issue(authority, {.name = name, .issued = kTestDate},
                                               folder, expires, seed_of(name));
    return invited_.emplace_back(Invited{code, std::move(ticket), folder});
  }

  void decide(const std::vector<Edit>& edits) {
    const Outcome outcome = run(members[0], [&](const FactMap&) { return Change{.edits = edits}; });
    ASSERT_EQ(outcome.kind, Outcome::Kind::kDone) << outcome.reason;
  }

  /// Seven good ones, and one of each kind of bad.
  void invite() {
    for (int count = 0; count < 7; ++count) issue(test_authority(), kTestDate + 24h);
    issue(test_authority(), kTestDate - 1s).is_good = false;
    // An operator can write any fact.
    issue({"cup", seed_of("an operator")}, kTestDate + 24h).is_good = false;
    Invited& cancelled = issue(test_authority(), kTestDate + 24h);
    Invited& revoked = issue(test_authority(), kTestDate + 24h);
    cancelled.is_good = revoked.is_good = false;
    std::vector<Edit> edits;
    for (const Invited& one : invited_)
      edits.push_back({ticket_fact(one.ticket.key), pack(one.ticket)});
    decide(edits);
    decide({{ticket_fact(cancelled.ticket.key)}});
    ask(members[0],
        {.kind = DeskRequest::Kind::kRevoke,
         .records = {ControlRecord::revocation(test_authority(), revoked.ticket.host, kTestDate)}});
    issue(test_authority(), kTestDate + 24h).is_good = false;
    network.run_for(3s);
  }

  void strike() {
    Counter& counter = counters_[random_.below(counters_.size())];
    cut_off.clear();
    if (random_.chance(0.5)) {
      cut_off.insert(counter.server.address);
    } else {
      counter.server.restart(counter.server.disk);
      counter.reopen();
    }
  }

  BlankHost& apply(const Invited& invited, const SecretSeed& secret) {
    return blank_.emplace_back(counters_[random_.below(counters_.size())], invited, secret);
  }
  SecretSeed any_secret() { return digest_of(encode(random_.next())); }

  Random random_{~static_cast<std::uint64_t>(GetParam())};
  std::deque<Counter> counters_;
  std::deque<Invited> invited_;
  std::deque<BlankHost> blank_;
};

TEST_P(Enrolment, GivesEachGoodCodesFolderToOneKeyAndABadOnesToNone) {
  invite();
  for (const Invited& invited : invited_) {
    for (auto rivals = 1 + random_.below(3); rivals > 0; --rivals) apply(invited, any_secret());
    network.run_for(1ms * random_.below(1500));
    if (random_.chance(0.4)) strike();
  }
  cut_off.clear();
  network.run_for(Applicant::kPatience);
  // Each tries again with the secret that it has kept.
  for (size_t left = blank_.size(); left > 0; --left)
    apply(blank_[left - 1].invited, blank_[left - 1].secret);
  network.run_for(Applicant::kPatience);

  for (const Invited& invited : invited_) {
    std::set<PublicHalf> served;
    for (const BlankHost& host : blank_) {
      if (&host.invited != &invited || !host.applicant.folder()) continue;
      EXPECT_EQ(host.applicant.folder(), invited.folder);
      served.insert(PublicHalf::of(host.secret));
    }
    ASSERT_EQ(served.size(), invited.is_good ? 1 : 0) << invited.ticket.host;
    for (const Member& server : members) {
      const auto claim = server.control.log()->facts().get<Claim>(claim_fact(invited.ticket.key));
      ASSERT_EQ(claim.has_value(), invited.is_good);
      EXPECT_TRUE(!claim || served.contains(claim->own));
    }
  }
}

TEST_P(Enrolment, RetiresAKeyOnlyAtTheAdmittingKeysWord) {
  const auto retire = [](const Authority& authority, const std::string& host) {
    return Edit{std::string(kRetiredFacts) + host,
                pack(ControlRecord::revocation(authority, host, kTestDate))};
  };
  decide({retire(test_authority(), "oslo"), retire({"cup", seed_of("an operator")}, "rome")});
  network.run_for(5s);
  for (const Member& server : members) {
    EXPECT_TRUE(server.links.is_revoked({.name = "oslo", .issued = kTestDate}));
    EXPECT_FALSE(server.links.is_revoked({.name = "oslo", .issued = kTestDate + 1ns}));
    EXPECT_FALSE(server.links.is_revoked({.name = "rome", .issued = kTestDate}));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, Enrolment, testing::Range(0, 8));

TEST(EnrolmentCode, OpensOnlyItsOwnBoxAndSurvivesBeingTyped) {
  const HostFolder folder{"settings", "key"};
  const auto [code, ticket] = EnrolmentCode::issue(test_authority(), {}, folder, {}, seed_of("a"));
  const auto [other, others] = EnrolmentCode::issue({"cup", {}}, {}, folder, {}, seed_of("a"));
  std::string typed = code.text();
  std::erase(typed, '-');
  EXPECT_EQ(typed.size(), 128 / 4);
  EXPECT_EQ(EnrolmentCode::parse(typed).value().open(ticket.box), folder);
  EXPECT_FALSE(code.open(others.box));
  for (const std::string& bad : {std::string(), typed.substr(2), typed + "00", "g" + typed})
    EXPECT_FALSE(EnrolmentCode::parse(bad)) << bad;
}

TEST(Claims, AreRefusedByTheLogUnlessEachIsGenuineAndTheFirst) {
  const auto [code, ticket] = EnrolmentCode::issue(test_authority(), {}, {}, {}, seed_of("a"));
  const Claim first = code.claim(PublicHalf::of(seed_of("first")));
  const Claim second = code.claim(PublicHalf::of(seed_of("second")));
  const Claim forged{first.ticket, second.own, first.signature};
  FactMap facts;
  const auto edits = [&](const std::vector<Claim>& all) {
    return edits_for_claims(pack(all), facts);
  };
  EXPECT_THROW(edits({first}), RefusedChange);
  facts.set(ticket_fact(ticket.key), ticket);
  EXPECT_THROW(edits({forged}), RefusedChange);
  EXPECT_THROW(edits({first, second}), RefusedChange);
  facts.apply(edits({first}));
  EXPECT_THROW(edits({second}), RefusedChange);
}

}  // namespace
}  // namespace lockstep::test
