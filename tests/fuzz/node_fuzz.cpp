// A running cluster whose nodes are told anything at all by an admitted source, relay or edge.
//
// Each input is used twice: as bytes to mangle messages with, and as a choice of fields for one
// relay or edge to lie about, which must cost the honest nodes nothing.
//
// Starting a cluster takes long, so one serves many inputs, and a failure may need the inputs
// before it too. The seeded build replays exactly.

#include <fmt/core.h>

#include "core/tree/messages.h"
#include "lab/intruders/liar.h"
#include "tests/fuzz/target.h"

namespace lockstep::fuzz {
namespace {

using namespace lockstep::test;

constexpr int kInputsPerCluster = 250;

class Arena {
 public:
  /// With `edge_only`, the liar is a single edge, and must cost the other edges nothing.
  Arena(std::uint64_t seed, bool edge_only) : cluster_(3, seed), edge_only_(edge_only) {
    VirtualNode& edge = *cluster_.edges[0];
    VirtualNode& standby = cluster_.add("standby", Role::kSource,
                                        {.join = {cluster_.source.address}}, {.standby = true});
    cluster_.tap(cluster_.source, cluster_.north);
    cluster_.tap(cluster_.source, standby);
    cluster_.tap(cluster_.source, edge);
    cluster_.tap(cluster_.north, edge);
    cluster_.tap(cluster_.north, cluster_.south);
    cluster_.tap(edge, *cluster_.edges[1]);
    cluster_.tap(edge, *cluster_.edges[2]);
    for (Tap& tap : cluster_.taps) {
      for (Tap::Face* face : {&tap.as_upper, &tap.as_lower}) {
        if (!edge_only || face->id() == edge.certificate().id()) faces_.push_back(face);
        face->rewrite = [this](Bytes& message) { samples_[message[0]] = message; };
      }
    }
    cluster_.order({.kind = RecordKind::kPin, .subject = "edge-0", .argument = "north"});
    cluster_.network.loss = 0.03;
    cluster_.network.run_for(4s);
    visitor_.dialling = {cluster_.north.address};
    cluster_.network.run_for(200ms);
    require(!edge.played.empty(), "the cluster plays before the fuzzing starts");
  }

  void play(ByteView input) {
    Reader script(input);
    for (int count = 0; count < 32 && !script.rest().empty(); ++count) {
      const size_t speaker = script.take<std::uint8_t>() % (faces_.size() + 1);
      Bytes message = next_message(script);
      message.resize(std::clamp<size_t>(message.size(), 1, kSafeMessageBytes));
      if (speaker < faces_.size()) {
        faces_[speaker]->say(message);
      } else {
        visitor_.links.send(cluster_.network.now, node_id("north"), message);
      }
    }
    cluster_.network.run_for(20ms);
  }

  void check() {
    for (const VirtualNode& node : cluster_.nodes) std::ignore = node.status();
    require(cluster_.output_is_genuine(), "edges output only the source's frames, in order");
    for (const VirtualNode* other : {cluster_.edges[1], cluster_.edges[2]}) {
      const NodeStatus status = other->status();
      if (edge_only_ && status.frames_missed + status.stalls > 0) {
        for (VirtualNode& node : cluster_.nodes) {
          fmt::print(stderr, "{}:\n{}", node.certificate().name, node.log());
        }
        require(false, "one edge costs another no frame");
      }
    }
  }

 private:
  Bytes next_message(Reader& script) {
    const auto choice = script.take<std::uint8_t>();
    if (choice % 4 == 0) {
      const ByteView bytes = script.raw(script.take<std::uint8_t>() % 64);
      return {bytes.begin(), bytes.end()};
    }
    Bytes message = std::next(samples_.begin(), (choice / 4) % std::ssize(samples_))->second;
    if (choice % 4 > 1) mutate(script, message);
    return message;
  }

  Cluster cluster_;
  bool edge_only_;
  LinkHost visitor_{
      cluster_.network, test_credentials("guest", Role::kEdge), {}, Presence::kVisitor};
  std::vector<Tap::Face*> faces_;
  /// The latest genuine message of each type.
  std::map<std::uint8_t, Bytes> samples_;
};

void tell_lies(LiarsCluster& world, ByteView input) {
  Reader script(input);
  const size_t first = script.take<std::uint16_t>() % every_lie().size();
  const size_t others = script.take<std::uint8_t>() % 4;
  const auto habit = static_cast<Habit>(script.take<std::uint8_t>() % kHabitNames.size());
  const Duration span = script.take<std::uint8_t>() == 0 ? 2s : 20ms;
  Random random(script.take<std::uint64_t>());
  world.liar->tell_for(span, lie_with_others(first, others, random), habit);
  if (const std::string harm = world.harm(); !harm.empty()) {
    fmt::print(stderr, "{}{}\n", world.logs(), harm);
    require(false, "one node's lies cost the others nothing");
  }
}

}  // namespace
}  // namespace lockstep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  using namespace lockstep::fuzz;
  static std::optional<Arena> arena;
  static std::optional<LiarsCluster> world;
  static int inputs = 0;
  if (inputs % kInputsPerCluster == 0) {
    const size_t round = inputs / kInputsPerCluster;
    arena.emplace(inputs, round % 3 == 1);
    world.emplace(static_cast<Place>(round % kPlaceNames.size()), inputs);
  }
  arena->play({data, size});
  tell_lies(*world, {data, size});
  if (++inputs % 10 == 0) arena->check();
  return 0;
}
