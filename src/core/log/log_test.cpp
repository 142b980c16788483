#include "core/log/log.h"

#include <gmock/gmock.h>

#include "core/log/hash_tree.h"

namespace lockstep {
namespace {

SecretSeed seed_of(const std::string& text) { return digest_of(bytes_of(text)); }

constexpr LogRules kAnyEdit{
    [](const Change& change, const LogRules::Context&) { return LogRules::Effect{change.edits}; },
    [](const FactMap& facts) { return digest_of(pack(FactMap{}.edits_towards(facts))); }};

class Log : public testing::Test {
 protected:
  Log() { EXPECT_EQ(take(log, seat(log, "main", {"main", "north", "south"}, true)), 1); }

  [[nodiscard]] Credentials key(const std::string& name) const {
    const bool is_source = name == "main" || name == "spare";
    const Role role = is_source ? Role::kSource : is_operator(name) ? Role::kEdge : Role::kRelay;
    return authority.admit(name, role, seed_of(name), UtcTime{1s}, UtcTime{2s});
  }
  static SigningKey voting_key(const std::string& name) { return SigningKey(seed_of("v" + name)); }

  [[nodiscard]] SignedEntry seat(const DecisionLog& on, const std::string& author,
                                 const std::vector<std::string>& names, bool is_unvoted,
                                 std::vector<ControlRecord> revocations = {}) const {
    Change change;
    DecisionLog::Reconfiguration reconfiguration{{}, is_unvoted, std::move(revocations)};
    for (const std::string& name : names) {
      change.candidacies.push_back(Candidacy::of(key(name), voting_key(name).public_key()));
      reconfiguration.keepers.push_back(change.candidacies.back().keeper());
    }
    return on.draft(change, key(author), reconfiguration);
  }
  static SignedEntry voted(const DecisionLog& on, SignedEntry entry,
                           const std::vector<std::uint8_t>& voters = {0, 1}) {
    for (const std::uint8_t voter : voters) {
      entry.votes.push_back(
          {voter, sign_vote(voting_key(on.keepers()[voter].name), {entry.ballot, entry.hash()})});
    }
    return entry;
  }
  [[nodiscard]] SignedEntry setting(const DecisionLog& on, int value,
                                    const std::string& author = "main") const {
    return on.draft({.summary = std::to_string(value), .edits = {{"x", pack(value)}}}, key(author));
  }
  static size_t take(DecisionLog& into, const SignedEntry& entry) {
    return into.merge({&entry, 1}).added;
  }

  Authority authority{"cup", seed_of("authority")};
  DecisionLog log{key("north"), kAnyEdit};
};

TEST_F(Log, AnEntryNeedsTwoKeepersVotesInOneBallot) {
  const SignedEntry entry = setting(log, 1);
  EXPECT_EQ(take(log, entry), 0);
  EXPECT_EQ(take(log, voted(log, entry, {1})), 0);
  EXPECT_EQ(take(log, voted(log, entry, {1, 1})), 0);
  SignedEntry mixed = voted(log, entry, {0});
  mixed.ballot.round = 7;
  EXPECT_EQ(take(log, voted(log, mixed, {1})), 0);
  EXPECT_EQ(take(log, voted(log, entry, {2, 0})), 1);
  EXPECT_EQ(log.facts().get<int>("x"), 1);
}

TEST_F(Log, DISABLED_AKeeperThatVotesTwiceCertifiesOnlyOneEntry) {
  DecisionLog other = log;
  ASSERT_EQ(take(log, voted(log, setting(log, 1), {0, 1})), 1);
  EXPECT_EQ(take(other, voted(other, setting(other, 2), {1, 2})), 0) << "the log has forked";
}

TEST_F(Log, AnEntryThatLostItsPlaceCanNeverLand) {
  const SignedEntry late = setting(log, 1);
  take(log, voted(log, setting(log, 2)));
  EXPECT_THROW(log.check_proposal(late), RefusedChange);
}

TEST_F(Log, NoByteOfAnEntryCanBeAltered) {
  const Bytes whole = pack(voted(log, setting(log, 1)));
  for (size_t at = 0; at < whole.size(); ++at) {
    Bytes altered = whole;
    altered[at] ^= 0x10U;
    DecisionLog copy = log;
    if (const auto entry = unpack<SignedEntry>(altered); entry && take(copy, *entry) > 0) {
      EXPECT_EQ(pack(*entry), whole) << at;
    }
  }
}

TEST_F(Log, AnEmptyNodeComesToTheSameFactsAcrossAChangeOfKeepers) {
  take(log, voted(log, setting(log, 1)));
  EXPECT_EQ(take(log, voted(log, seat(log, "north", {"main", "north", "west"}, false))), 1);
  take(log, voted(log, setting(log, 2), {1, 2}));
  DecisionLog empty(key("east"), kAnyEdit);
  EXPECT_EQ(empty.merge(log.entries_after(empty.position())).added, 4);
  EXPECT_EQ(empty.position(), log.position());
  EXPECT_EQ(empty.facts().get<int>("x"), 2);
  EXPECT_EQ(log.proof_of_head().size(), 3);
}

TEST_F(Log, NoServerTakesTheSeatsForItself) {
  EXPECT_THROW(std::ignore = seat(log, "north", {"north"}, false), RefusedChange);
  EXPECT_THROW(std::ignore = seat(log, "north", {"north", "east", "west"}, false), RefusedChange);
  EXPECT_EQ(take(log, seat(log, "main", {"main"}, true)), 0);
  std::vector<Keeper> keepers = log.keepers();
  keepers[2].voting_key = voting_key("north").public_key();
  EXPECT_THROW(std::ignore = log.draft({}, key("north"), {{keepers}}), RefusedChange);
  DecisionLog empty(key("east"), kAnyEdit);
  EXPECT_EQ(take(empty, seat(empty, "north", {"north"}, true)), 0);
}

TEST_F(Log, ASourceReplacesKeepersWithoutAVoteOnlyIfMostAreRevoked) {
  std::vector revoked{ControlRecord::revocation(authority, "main", UtcTime{1s})};
  EXPECT_EQ(take(log, seat(log, "spare", {"spare"}, true, revoked)), 0);
  revoked.push_back(ControlRecord::revocation(authority, "south", UtcTime{1s}));
  EXPECT_EQ(take(log, seat(log, "north", {"north"}, true, revoked)), 0);
  EXPECT_EQ(take(log, seat(log, "spare", {"spare"}, true, revoked)), 1);
}

TEST_F(Log, AForkEndsTheSameOnBothSidesAndNoServerOutbidsAnOperator) {
  DecisionLog other = log;
  take(log, voted(log, setting(log, 1, "@anna")));
  for (const int value : {2, 3, 4}) take(other, voted(other, setting(other, value), {1, 2}));
  EXPECT_EQ(log.merge(other.entries_after(log.position())).added, 0);
  EXPECT_EQ(other.merge(log.entries_after(other.position())).lost.size(), 3);
  EXPECT_EQ(other.position(), log.position());
  EXPECT_EQ(other.facts().get<int>("x"), 1);
}

TEST_F(Log, TheAdmittingKeyBeginsAGenerationWithAllThatIsInForce) {
  for (const int value : {1, 2}) take(log, voted(log, setting(log, value, "@anna")));
  const Candidacy west = Candidacy::of(key("west"), voting_key("west").public_key());
  EXPECT_EQ(take(log, log.draft_generation(1, {.candidacies = {west}}, authority, {west.keeper()})),
            1);
  EXPECT_EQ(log.entries().size(), 1);
  EXPECT_EQ(log.facts().get<int>("x"), 2);
  EXPECT_EQ(take(log, voted(log, setting(log, 3), {0})), 1);
}

struct Short {
  std::string name;
  static auto fields(auto& self) { return std::tie(self.name); }
};
struct Long {
  std::string name;
  std::int32_t added = 7;
  static auto fields(auto& self) { return std::tie(self.name, self.added); }
};

TEST(LogFormat, StructuresGrowAtAnyDepth) {
  EXPECT_EQ(unpack<std::vector<Short>>(pack(std::vector<Long>{{"a", 1}, {"b", 2}}))->at(1).name,
            "b");
  EXPECT_EQ(unpack<std::vector<Long>>(pack(std::vector<Short>{{"a"}, {"b"}}))->at(1).added, 7);
}

TEST(LogFormat, IsFrozen) {
  EXPECT_EQ(pack(std::vector<Long>{{"a", 1}}, std::optional<bool>{}),
            (Bytes{1, 6, 1, 'a', 1, 0, 0, 0, 0}));
  EXPECT_EQ(pack(Bytes(300)).size(), 302);
}

TEST(LogFormat, AShortInputCannotFillTheMemory) {
  EXPECT_FALSE(unpack<std::vector<SignedEntry>>(pack(Bytes(100'000))));
}

TEST(HashTree, ShowsEachIdItsOwnLeafOrThatItHasNone) {
  std::vector<HashTree::Leaf> leaves;
  const auto id = [](int number) { return node_id(std::to_string(number)); };
  leaves.reserve(100);
  for (int number = 0; number < 100; ++number)
    leaves.push_back({id(number), {static_cast<std::uint8_t>(number)}});
  const HashTree tree(leaves);
  for (int number = 0; number < 200; ++number) {
    const HashTree::Way way = tree.way_to(id(number));
    EXPECT_EQ(way.root(id(number)), tree.root());
    EXPECT_EQ(way.leaf && way.leaf->id == id(number), number < 100);
    if (number > 0 && number < 100) {
      EXPECT_NE(tree.way_to(id(0)).root(id(number)), tree.root());
    }
  }
}

}  // namespace
}  // namespace lockstep
