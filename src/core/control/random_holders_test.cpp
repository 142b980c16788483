// An only server is given commands while edges join, leave and return. It restarts with any of its
// earlier disks, and no `.begun` file says that the disk is old.
//
// Whenever a command is Done, the log must have each earlier one that was. A command that is not
// done must name the way out.
//
// --gtest_repeat with --gtest_shuffle runs other seeds.

#include "core/control/test_world.h"

namespace lockstep::test::operators {
namespace {

class OnlyServer : public MemberSet {
 public:
  /// With `loses_copies`, some edges are heard but get no copy.
  OnlyServer(std::uint64_t seed, bool loses_copies)
      : MemberSet(seed), random_(~seed), loses_copies_(loses_copies) {
    network.tamper = [this, by_sides = network.tamper](Datagram& datagram) {
      return by_sides(datagram) &&
             (!starved_.contains(datagram.to) || datagram.bytes.size() < Courier::kSliceBytes);
    };
    network.one_way = 1ms * (5 + random_.below(190));
    network.loss = random_.between(0, 0.05);
    add("edge-0", Role::kEdge);
    // Until it has met an edge, it has the only disk.
    network.run_for(5s);
  }

  void step() {
    disks_.push_back(source_.disk);
    const auto kind = random_.below(10);
    if (kind < 4) {
      give_command();
    } else if (kind < 6) {
      if (members.size() < 8)
        tell(add(fmt::format("edge-{}", members.size()), Role::kEdge).name() + " joins");
    } else if (kind < 8) {
      split();
    } else {
      if (random_.chance(0.7)) split();
      const size_t disk = random_.chance(0.7) ? random_.below(disks_.size()) : disks_.size() - 1;
      tell(fmt::format("it restarts with the disk of step {}", disk + 1));
      source_.restart(disks_.at(disk));
    }
    network.run_for(1ms * random_.below(random_.chance(0.3) ? 500 : 8000));
  }

  /// The summaries of the commands that were done.
  std::vector<std::string> done;

 private:
  void tell(const std::string& what) {
    story_ += fmt::format("\nstep {}, at {:.1f} s: {}", disks_.size(),
                          to_seconds(network.now.time_since_epoch()), what);
  }

  void split() {
    cut_off.clear();
    starved_.clear();
    std::string away;
    for (const Member& member : members) {
      if (&member == &source_ || !random_.chance(0.4)) continue;
      const bool is_heard = loses_copies_ && random_.chance(0.5);
      (is_heard ? starved_ : cut_off).insert(member.address);
      away += " " + member.name() + (is_heard ? " (only for copies)" : "");
    }
    tell("away are:" + away);
  }

  void give_command() {
    const std::string summary = fmt::format("command {}", disks_.size());
    const Bytes value(loses_copies_ ? Courier::kSliceBytes : 0);
    const Outcome outcome = run(source_, [summary, value](const FactMap&) {
      return Change{.summary = summary, .edits = {{summary, value}}};
    });
    tell(fmt::format("entry {}: {}", outcome.index,
                     outcome.kind == kDone ? "Done" : outcome.reason));
    if (outcome.kind != kDone) {
      EXPECT_THAT(outcome.reason,
                  testing::ContainsRegex("keepers --renew|Start an edge|has yet to come"));
      return;
    }
    done.push_back(summary);
    for (const std::string& earlier : done)
      ASSERT_TRUE(source_.control.log()->facts().contains(earlier)) << earlier << story_;
  }

  Random random_;
  bool loses_copies_;
  std::set<Address> starved_;
  Member& source_ = add("source", Role::kSource);
  std::vector<Control::Stored> disks_;
  std::string story_;
};

class RandomHolders : public testing::TestWithParam<int> {};

TEST_P(RandomHolders, NoOldDiskConfirmsAChangeThatForksTheLog) {
  SCOPED_TRACE(shuffled(GetParam()));
  OnlyServer set(shuffled(GetParam()), /*loses_copies=*/GetParam() >= 60);
  for (int steps = 0; steps < 40 && !HasFailure(); ++steps) set.step();
  RecordProperty("done", static_cast<int>(set.done.size()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHolders, testing::Range(0, 90));

}  // namespace
}  // namespace lockstep::test::operators
