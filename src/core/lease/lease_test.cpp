#include "core/lease/lease.h"

#include <gtest/gtest.h>

#include <functional>

#include "core/base/random.h"
#include "core/lease/candidates.h"

namespace lockstep {
namespace {

constexpr size_t kSources = 2;
constexpr Duration kStep = 20ms;

std::string name_of(size_t node) { return "node-" + std::to_string(node); }
NodeId id_of(size_t node) { return node_id(name_of(node)); }

/// Two sources and then the voters, each with a clock of its own. Any voter answers any call.
class Set {
 public:
  struct Member {
    Duration clock{};
    LeasePapers papers;
    std::optional<LeaseVoter> voter;
    std::optional<Lease> lease;
    /// Nodes hear each other if these have a bit in common.
    unsigned sides = 1;
    bool leads = false;
    /// It changes at a restart, which loses what was on its way.
    int run = 0;
    Duration held_at{-kForever};
    /// When it held the lease before a restart, as far as it has found out. It signs nothing older.
    Duration resumes_from{-kForever};
    /// What it has heard of last, with the time by a clock without an offset.
    std::optional<std::pair<size_t, LastCall>> last_call;
    /// Of a source: its papers in each of the last steps. A disk may have stored only the oldest.
    std::deque<LeasePapers> unstored;
  };

  Set(std::uint64_t seed, size_t relays, size_t edges)
      : random(seed), nodes(kSources + relays + edges), relays_(relays) {
    for (size_t node = 0; node < nodes.size(); ++node) restart(node, {});
    nodes[0].leads = true;
    run_for(6s);
  }

  void restart(size_t node, const LeasePapers& disk) {
    Member& member = nodes[node];
    member.clock = std::chrono::seconds(random.below(10'000));
    member.papers = disk;
    member.voter.emplace(member.papers, role_of(node), now_at(node));
    member.lease.emplace(id_of(node), /*is_standby=*/node == 1, member.papers, *member.voter,
                         now_at(node));
    member.lease->expect_roll(has_roll_);
    member.leads = false;
    member.unstored.clear();
    member.resumes_from = -kForever;
    ++member.run;
  }
  /// A source that has restarted learns from `voter` which call was the last.
  void tell_last_call(size_t source, size_t voter) {
    if (!nodes[voter].last_call) return;
    auto [caller, last] = *nodes[voter].last_call;
    last.is_own = caller == source;
    if (last.is_own && last.had_lease) nodes[source].resumes_from = last.made_at.time_since_epoch();
    last.made_at += nodes[source].clock;
    nodes[source].voter->note_last_call(last);
  }
  /// Those from `first` up to `end` hear only the others on `sides`.
  void move(size_t first, size_t end, unsigned sides) {
    for (size_t node = first; node < end; ++node) nodes[node].sides = sides;
  }
  [[nodiscard]] bool holds(size_t source) const {
    return nodes[source].leads && nodes[source].lease->horizon(now_at(source));
  }
  [[nodiscard]] bool have_all_one_roll() const {
    return std::ranges::all_of(nodes, [this](const Member& member) {
      return member.papers.version() == nodes[0].papers.version() && !member.papers.previous;
    });
  }

  void run_for(Duration span) {
    for (const Duration end = now_ + span; now_ < end && !testing::Test::HasFailure();
         now_ += kStep) {
      while (!mail_.empty() && mail_.begin()->first <= now_)
        mail_.extract(mail_.begin()).mapped()();
      for (size_t source = 0; source < kSources; ++source) {
        Member& member = nodes[source];
        if (member.leads && now_ % 100ms == 0ms) call(source);
        member.unstored.push_back(member.papers);
        if (std::ssize(member.unstored) <= disk_time / kStep) continue;
        member.unstored.erase(member.unstored.begin(), member.unstored.end() - (disk_time / kStep));
        member.voter->note_stored(Pledges::in(member.unstored.front()));
      }
      check();
    }
  }

  Random random;
  std::deque<Member> nodes;
  Duration disk_time = 500ms;
  Duration least_delay{};
  Duration longest_delay = 60ms;
  /// Of a hundred calls that it hears, at how many a leader gives way.
  unsigned yields = 0;
  /// Whether rolls leave out voters at random.
  bool are_rolls_random = false;
  /// Whether a source that restarts finds the last call, and so may wait less.
  bool are_calls_found = false;

 private:
  [[nodiscard]] LocalTime now_at(size_t node) const { return LocalTime{now_ + nodes[node].clock}; }
  [[nodiscard]] Role role_of(size_t node) const {
    return node < kSources ? Role::kSource : node < kSources + relays_ ? Role::kRelay : Role::kEdge;
  }

  void send(size_t from, size_t to, std::function<void()> deliver) {
    if ((nodes[from].sides & nodes[to].sides) == 0 || random.below(20) == 0) return;
    const Duration delay =
        least_delay + Duration(random.below((longest_delay - least_delay).count()));
    mail_.emplace(now_ + delay, [this, to, run = nodes[to].run, deliver = std::move(deliver)] {
      if (nodes[to].run == run) deliver();
    });
  }

  void call(size_t source) {
    Lease& lease = *nodes[source].lease;
    const Call call = lease.call(now_at(source), ++calls_, {});
    const LastCall last{.call = call,
                        .made_at = LocalTime{now_},
                        .had_lease = holds(source),
                        .was_fenced = holds(source) && lease.is_fenced() && call.is_apart};
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (node == source) continue;
      send(source, node, [=, this] {
        nodes[node].last_call = {source, last};
        answer(node, source, call);
      });
    }
    const bool is_due = are_rolls_random ? random.below(10) == 0
                                         : !nodes[source].papers.roll || lease.has_sidings();
    if (is_due && now_ > 3500ms && lease.may_propose(now_at(source))) propose(source);
  }

  void propose(size_t source) {
    LeaseRoll roll{.version = nodes[source].papers.version() + 1,
                   .sources = {{name_of(0)}, {name_of(1)}},
                   .does_half_hold_fence = !are_rolls_random || calls_ % 3 > 0};
    for (size_t node = kSources; node < nodes.size(); ++node) {
      if (are_rolls_random && roll.size() > 0 && random.below(3) == 0) continue;
      (role_of(node) == Role::kRelay ? roll.relays : roll.edges).push_back(seat_of(id_of(node)));
    }
    std::ranges::sort(roll.relays);
    std::ranges::sort(roll.edges);
    nodes[source].lease->propose(now_at(source), {.body = roll});
    has_roll_ = true;
  }

  void answer(size_t node, size_t source, const Call& call) {
    Member& member = nodes[node];
    if (member.leads && random.below(100) >= yields) return;
    if (std::exchange(member.leads, false)) member.lease->resign();
    LeaseBallot ballot = member.voter->vote(now_at(node), id_of(source), call, now_at(node));
    if (node < kSources) member.lease->amend_own(now_at(node), id_of(source), call, ballot);
    send(node, source, [=, this] { count(source, node, ballot); });
    if (member.papers.roll && call.roll < member.papers.version())
      send(node, source,
           [=, this, roll = *member.papers.roll] { nodes[source].lease->learn(roll); });
  }

  void count(size_t source, size_t node, const LeaseBallot& ballot) {
    if (!nodes[source].leads) return;
    Lease& lease = *nodes[source].lease;
    lease.count(now_at(source), id_of(node), role_of(node), ballot);
    const std::optional<Briefing> briefing =
        lease.briefing_for(now_at(source), role_of(node), ballot);
    if (!briefing) return;
    send(source, node, [=, this] {
      node < kSources ? nodes[node].lease->learn(briefing->roll.value())
                      : nodes[node].voter->take(*briefing);
    });
  }

  /// A holder signs at every moment.
  void check() {
    for (size_t source = 0; source < kSources; ++source) {
      if (!holds(source)) continue;
      Member& holder = nodes[source];
      const LocalTime horizon = holder.lease->horizon(now_at(source)).value();
      // A vote tells of the last minute at most, and no frame is so old.
      if (const Duration other = nodes[1 - source].held_at;
          other > std::max<Duration>(now_ - 50s, holder.resumes_from)) {
        ASSERT_LT(other, now_) << "two sources hold the lease";
        ASSERT_GE(horizon, LocalTime{other + holder.clock}) << "the horizon is too early";
      }
      holder.held_at = now_;
      holder.lease->note_use(now_at(source));
    }
  }

  size_t relays_;
  Duration now_{};
  std::uint64_t calls_ = 0;
  bool has_roll_ = false;
  std::multimap<Duration, std::function<void()>> mail_;
};

/// Two relays and ten edges.
class TwelveVoters : public testing::Test {
 protected:
  static constexpr size_t kFirstEdge = 4;
  static constexpr size_t kEnd = 14;

  /// The standby leads too, and it and the last `voters` hear only each other.
  void split_off(size_t voters) {
    set_.move(1, 2, 2);
    set_.move(kEnd - voters, kEnd, 2);
    set_.nodes[1].leads = true;
    set_.run_for(3s);
  }
  void lose_standby() {
    set_.move(1, 2, 0);
    set_.run_for(3s);
  }

  Set set_{1, 2, 10};
};

TEST_F(TwelveVoters, TheOtherSourcesVoteIsEnough) {
  set_.move(kSources, kEnd, 0);
  set_.run_for(3s);
  EXPECT_TRUE(set_.holds(0));
}

TEST_F(TwelveVoters, SourcesThatAnswerSlowlyStayInTouch) {
  set_.move(kSources, kEnd, 0);
  set_.least_delay = 600ms;
  set_.longest_delay = 700ms;
  set_.run_for(4s);
  for (int step = 0; step < 200; ++step) {
    ASSERT_TRUE(set_.holds(0)) << step;
    set_.run_for(kStep);
  }
}

// The last call that the voters have is from before the sources' answers grew slow.
TEST_F(TwelveVoters, ARestartedSourceWaitsOutATermThatHasGrownUnseen) {
  set_.move(0, kSources, 2);
  set_.least_delay = 650ms;
  set_.longest_delay = 700ms;
  set_.run_for(6s);
  set_.least_delay = 0ms;
  set_.longest_delay = 60ms;
  set_.restart(1, LeasePapers(set_.nodes[1].papers));
  set_.tell_last_call(1, kSources);
  set_.move(1, 2, 1);
  set_.nodes[1].leads = true;
  set_.run_for(4s);
  EXPECT_TRUE(set_.holds(1));
}

TEST_F(TwelveVoters, TheLargerSideOfASplitHolds) {
  split_off(7);
  EXPECT_FALSE(set_.holds(0));
  EXPECT_TRUE(set_.holds(1));
}

TEST_F(TwelveVoters, TheFirstSourceWinsATie) {
  split_off(6);
  EXPECT_TRUE(set_.holds(0));
  EXPECT_FALSE(set_.holds(1));
}

TEST_F(TwelveVoters, AFencedSourceOutlivesEverySiteAndItsOwnRestart) {
  lose_standby();
  set_.move(kFirstEdge, kEnd, 0);
  set_.restart(0, LeasePapers(set_.nodes[0].papers));
  set_.tell_last_call(0, kSources);
  set_.nodes[0].leads = true;
  set_.run_for(3s);
  EXPECT_TRUE(set_.holds(0));
}

TEST_F(TwelveVoters, AMajorityThatMovesAcrossASplitDoesNotUnseatAFencedSource) {
  lose_standby();
  split_off(9);
  EXPECT_TRUE(set_.holds(0));
  EXPECT_FALSE(set_.holds(1));
}

TEST_F(TwelveVoters, ASourceThatReturnsWithAnEmptyDiskLearnsTheRollAndNeedsFourFifths) {
  lose_standby();
  set_.move(0, 1, 0);
  set_.restart(1, {});
  split_off(9);
  EXPECT_FALSE(set_.holds(1));
  // One of the two relays could keep the other source on air.
  split_off(11);
  EXPECT_FALSE(set_.holds(1));
  split_off(12);
  EXPECT_TRUE(set_.holds(1));
}

TEST_F(TwelveVoters, VotersThatHaveAllLostTheirDisksAreToldTheRollAgain) {
  lose_standby();
  for (size_t node = kSources; node < kEnd; ++node) set_.restart(node, {});
  set_.move(0, 1, 0);
  set_.run_for(3s);
  ASSERT_FALSE(set_.holds(0));
  set_.move(0, 1, 1);
  set_.run_for(1s);
  EXPECT_TRUE(set_.holds(0));
}

TEST_F(TwelveVoters, AMeetingOfTheSourcesEndsTheFence) {
  lose_standby();
  set_.move(1, 2, 1);
  set_.run_for(3s);
  split_off(7);
  EXPECT_FALSE(set_.holds(0));
  EXPECT_TRUE(set_.holds(1));
}

TEST_F(TwelveVoters, ALeaderWhoseLeaseRanOutLongAgoEndsTheFenceAsSoonAsItsDiskAllows) {
  set_.disk_time = 40ms;
  set_.longest_delay = 10ms;
  split_off(12);
  ASSERT_TRUE(set_.nodes[1].papers.is_fenced);
  set_.nodes[0].leads = false;
  set_.move(0, kEnd, 1);
  set_.run_for(460ms);
  EXPECT_FALSE(set_.nodes[1].papers.is_fenced);
}

TEST_F(TwelveVoters, AnOverrideLastsUntilTheSourcesMeet) {
  set_.move(1, kEnd, 0);
  set_.run_for(3s);
  ASSERT_FALSE(set_.holds(0));
  set_.nodes[0].lease->override_votes();
  set_.run_for(1min);
  EXPECT_TRUE(set_.holds(0));
  set_.move(1, 2, 1);
  set_.run_for(1s);
  EXPECT_FALSE(set_.nodes[0].lease->is_overridden());
}

TEST_F(TwelveVoters, ARevokedSourceNeedNotBeAsked) {
  set_.move(1, kEnd, 0);
  set_.nodes[0].lease->set_gone({id_of(1)});
  set_.run_for(3s);
  EXPECT_TRUE(set_.holds(0));
}

TEST(Lease, AnOnlyRelayKeepsAFencedSourceOnAirWhenTheNextMatchHasOtherTakers) {
  Set set(1, 1, 10);
  set.move(1, 2, 0);
  set.run_for(3s);
  set.move(kSources + 1, set.nodes.size(), 0);
  set.run_for(3s);
  EXPECT_TRUE(set.holds(0));
}

TEST(Lease, ARollWhoseAuthorLostTheLeadAtOnceStillReachesEveryNode) {
  Set set(1, 1, 2);
  Set::Member& author = set.nodes[1];
  LeaseRoll roll = author.papers.roll->body;
  ++roll.version;
  author.papers.previous = std::exchange(author.papers.roll, Signed<LeaseRoll>{.body = roll});
  set.run_for(3s);
  EXPECT_TRUE(set.have_all_one_roll());
  EXPECT_EQ(set.nodes[0].papers.version(), roll.version);
}

TEST(Lease, ARollAgreedByAProvisionalVoteLeavesTheHorizonAtTheLastSigning) {
  LeasePapers papers;
  LeaseVoter voter(papers, Role::kSource, LocalTime{});
  Lease lease(id_of(1), /*is_standby=*/false, papers, voter, LocalTime{});
  lease.propose(LocalTime{10s},
                {.body = {.version = 1, .sources = {{.name = name_of(0)}, {.name = name_of(1)}}}});
  const LocalTime signed_at{2s};
  const auto answer = [&](LocalTime now, bool is_provisional) {
    const Call call = lease.call(now, 1, FeedTime{now.time_since_epoch()});
    lease.count(now, id_of(0), Role::kSource,
                {.epoch = call.epoch,
                 .time = call.time,
                 .begins_in = time_until(now, signed_at),
                 .roll = 1,
                 .is_provisional = is_provisional});
    return lease.horizon(now);
  };
  EXPECT_EQ(answer(LocalTime{10100ms}, true), std::nullopt);
  EXPECT_EQ(answer(LocalTime{10600ms}, false), signed_at);
  EXPECT_FALSE(papers.previous);
}

TEST(Lease, ARestartedSourceWaitsOutAVoteThatItMayHaveCastOnTheOtherSideOfASplit) {
  LeasePapers papers;
  LeaseVoter voter(papers, Role::kSource, LocalTime{});
  voter.note_last_call({});
  EXPECT_GE(voter.free_for(id_of(0)), LocalTime{relied_part_of(kLeaseTerm)});
  EXPECT_LT(voter.free_for(id_of(0)), LocalTime{kLongestTerm});
}

TEST(Lease, AQuickRestartSavesTheWaitOnlyIfTheSourceHeldTheLease) {
  for (const bool had_lease : {false, true}) {
    LeasePapers papers;
    LeaseVoter voter(papers, Role::kSource, LocalTime{});
    voter.note_last_call({.made_at = LocalTime{-100ms}, .is_own = true, .had_lease = had_lease});
    EXPECT_EQ(voter.free_for(id_of(0)) < LocalTime{}, had_lease);
  }
}

TEST(Lease, OnlyTheFirstSourceNeedsNobodysLeaveBeforeTheSourcesHaveMet) {
  LeasePapers papers;
  LeaseVoter voter(papers, Role::kSource, LocalTime{});
  EXPECT_EQ(Lease(id_of(0), false, papers, voter, {}).horizon(LocalTime{}), kLongAgo);
  EXPECT_EQ(Lease(id_of(1), true, papers, voter, {}).horizon(LocalTime{1h}), std::nullopt);
}

TEST(Lease, AStandbyWithNoRollHoldsItByTheFirstSourcesVoteAndByNoOtherStandbys) {
  for (const bool is_standby : {false, true}) {
    LeasePapers papers;
    LeaseVoter voter(papers, Role::kSource, LocalTime{});
    Lease lease(id_of(1), true, papers, voter, LocalTime{});
    const LocalTime now{10s};
    const Call call = lease.call(now, 1, {});
    lease.count(now, id_of(0), Role::kSource, {.epoch = call.epoch, .is_standby = is_standby});
    EXPECT_EQ(lease.horizon(now).has_value(), !is_standby);
    EXPECT_EQ(lease.may_propose(now), !is_standby);
  }
}

TEST_F(TwelveVoters, OneOfTwoRelaysKeepsAFencedSourceOnAir) {
  lose_standby();
  set_.move(kFirstEdge - 1, kEnd, 0);
  set_.run_for(3s);
  EXPECT_TRUE(set_.holds(0));
}

// The other may have heard of the revocation, and then needs nobody's leave.
TEST_F(TwelveVoters, AMachineThatReplacesARevokedSourceIsNotElectedWithoutTheOther) {
  set_.restart(1, {});
  set_.nodes[1].lease->set_gone({id_of(1)});
  split_off(12);
  EXPECT_FALSE(set_.holds(1));
  set_.yields = 100;
  set_.nodes[0].leads = false;
  set_.move(0, kEnd, 1);
  set_.run_for(3s);
  EXPECT_TRUE(set_.holds(1));
}

void disturb(Set& set, size_t node, size_t source, std::array<LeasePapers, kSources>& backups,
             int& old_disks) {
  Random& random = set.random;
  switch (random.below(12)) {
    case 0:
      set.move(0, set.nodes.size(), 1);
      set.yields = 50;
      break;
    case 1:
      for (Set::Member& member : set.nodes) member.sides = 1 + random.below(2);
      break;
    case 2:
      for (Set::Member& member : set.nodes) member.sides = random.below(4);
      break;
    case 3:
      set.move(node, set.nodes.size(), 1 + random.below(3));
      break;
    case 4:
      set.restart(node, LeasePapers(set.nodes[node].papers));
      if (node < kSources && set.are_calls_found)
        set.tell_last_call(node, kSources + random.below(set.nodes.size() - kSources));
      break;
    case 5:
      if (node >= kSources) set.restart(node, {});
      break;
    case 6:
      backups.at(source) = set.nodes[source].papers;
      break;
    case 7:
      // A source with an old disk is told of the present by the voters, so they must know it.
      if (!set.have_all_one_roll()) break;
      set.restart(source, random.below(2) == 0 ? backups.at(source) : LeasePapers{});
      ++old_disks;
      break;
    case 8:
      set.longest_delay = std::array{30ms, 100ms, 400ms, 1500ms}.at(random.below(4));
      set.yields = random.below(20);
      break;
    default:
      set.nodes[source].leads = true;
  }
}

class RandomSets : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomSets, testing::Range(0, 12));

TEST_P(RandomSets, NeverHaveTwoHoldersAndEveryHorizonCoversTheOldLease) {
  int holders = 0;
  int fenced = 0;
  int old_disks = 0;
  for (int world = 0; world < 25 && !HasFailure(); ++world) {
    const int seed = (1000 * GetParam()) + world;
    SCOPED_TRACE(seed);
    Set set(seed, seed % 4, 1 + (seed % 7));
    Random& random = set.random;
    set.are_rolls_random = true;
    set.are_calls_found = GetParam() >= 8;
    std::array<LeasePapers, kSources> backups;
    for (int step = 0; step < 150 && !HasFailure(); ++step) {
      const size_t node = random.below(set.nodes.size());
      const size_t source = random.below(kSources);
      disturb(set, node, source, backups, old_disks);
      set.run_for(kStep * random.below(100));
      holders += set.holds(source) ? 1 : 0;
      fenced += set.holds(source) && set.nodes[source].papers.is_fenced ? 1 : 0;
    }
  }
  EXPECT_GT(holders, 300);
  EXPECT_GT(fenced, 20);
  EXPECT_GT(old_disks, 20);
}

// The sources meet out of the voters' hearing. One votes for the other, restarts, and finds the
// voters, whose last call is from before the meeting.
TEST_P(RandomSets, HaveNoTwoHoldersWhenASourceForgetsItsVote) {
  int holders = 0;
  for (int world = 0; world < 60 && !HasFailure(); ++world) {
    const int seed = (1000 * GetParam()) + world;
    SCOPED_TRACE(seed);
    Set set(seed, seed % 3, 1 + (seed % 5));
    Random& random = set.random;
    set.disk_time = std::array{500ms, 100ms, 3000ms}.at(world % 3);
    if (random.chance(0.5)) {
      set.move(1, 2, 0);
      set.run_for(kStep * random.below(150));
    }
    const size_t forgetful = random.below(kSources);
    if (random.chance(0.3)) {
      set.restart(forgetful, LeasePapers(set.nodes[forgetful].papers));
      set.run_for(kStep * random.below(50));
    }
    set.move(0, kSources, 2);
    set.nodes[1 - forgetful].leads = true;
    set.yields = 100;
    set.run_for(kStep * (1 + random.below(random.chance(0.5) ? 25 : 75)));
    set.yields = 0;
    set.restart(forgetful, LeasePapers(set.nodes[forgetful].unstored.front()));
    set.tell_last_call(forgetful, kSources);
    set.move(forgetful, forgetful + 1, 1);
    set.nodes[forgetful].leads = true;
    set.run_for(4s);
    holders += set.holds(forgetful) ? 1 : 0;
  }
  EXPECT_GT(holders, 40);
}

TEST(Candidates, TenThousandNodesVoteByASampleThatDoesNotDependOnTheOrderOfHearing) {
  const auto roll_after = [](bool is_reversed) {
    Candidates candidates;
    for (size_t step = 0; step < 10'000; ++step) {
      const size_t node = is_reversed ? 9'999 - step : step;
      candidates.hear({}, id_of(node), node < 100 ? Role::kRelay : Role::kEdge, true);
    }
    LeaseRoll roll;
    candidates.fill(roll);
    return roll;
  };
  const LeaseRoll roll = roll_after(false);
  EXPECT_EQ(roll.size(), Candidates::kSeats);
  EXPECT_EQ(roll.relays.size(), Candidates::kMostRelays);
  EXPECT_EQ(roll.edges, roll_after(true).edges);
}

TEST(Candidates, OneThatNeverVotesGetsNoSeat) {
  Candidates candidates;
  candidates.hear({}, id_of(2), Role::kEdge, false);
  LeaseRoll roll;
  candidates.fill(roll);
  EXPECT_EQ(roll.size(), 0);
  EXPECT_EQ(candidates.to_invite({}), std::vector{id_of(2)});
}

}  // namespace
}  // namespace lockstep
