// Tries each lie by itself on a running cluster, and lists those that cost an honest node anything.
//
//   tell_lies PLACE [PATTERN [STRIDE [SEED [OTHERS]]]]
//
// PLACE is the liar's: edge, main, backup, measured or successor. Of the lies whose names match
// PATTERN, every STRIDEth is tried with each habit, along with OTHERS more about the same message.
// Each try runs in a copy of one process, so it starts from the same state, replays alone, and may
// crash. If only one lie matches, the logs of a harmful try are shown.

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <regex>

#include "core/link/message_type.h"
#include "lab/intruders/liar.h"

namespace {

using namespace lockstep;
using namespace lockstep::test;

bool is_harmless(LiarsCluster& world, const std::vector<Lie>& lies, Habit habit, bool shows_logs) {
  std::string name;
  for (const Lie& lie : lies) name += lie.name() + ' ';
  name += kHabitNames.at(static_cast<size_t>(habit));
  std::fflush(stdout);
  if (fork() == 0) {
    // A clock is moved slowly.
    const Duration span = channel_of(lies[0].type) == Channel::kClock ? 8s : 2s;
    world.liar->tell_for(habit == Habit::kOnce ? 500ms : span, lies, habit);
    world.settle();
    const std::string harm = world.harm();
    if (!harm.empty()) fmt::print("{}: {}\n", name, harm);
    if (shows_logs && !harm.empty()) fmt::print("{}", world.logs());
    std::fflush(stdout);
    _exit(harm.empty() ? 0 : 2);
  }
  int status = 0;
  wait(&status);
  if (status != 0 && WEXITSTATUS(status) != 2) fmt::print("{}: a node crashed\n", name);
  return status == 0;
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const auto argument = [&](size_t index, const char* otherwise) {
    return index < arguments.size() ? arguments[index] : otherwise;
  };
  const auto* const place = std::ranges::find(kPlaceNames, argument(0, ""));
  if (place == kPlaceNames.end()) {
    fmt::print(stderr, "Usage: tell_lies {} [PATTERN [STRIDE [SEED [OTHERS]]]]\n",
               fmt::join(kPlaceNames, "|"));
    return 2;
  }
  const std::regex pattern(argument(1, ""));
  std::vector<size_t> matches;
  for (size_t index = 0; index < every_lie().size(); ++index) {
    if (std::regex_search(every_lie()[index].name(), pattern)) matches.push_back(index);
  }
  const size_t stride = std::max(1UL, std::stoul(argument(2, "1")));
  const std::uint64_t seed = std::stoul(argument(3, "1"));

  LiarsCluster world(static_cast<Place>(place - kPlaceNames.begin()), seed);
  int tries = 0;
  int harmful = 0;
  for (size_t at = seed % stride; at < matches.size(); at += stride) {
    Random random(mix(seed) + matches[at]);
    const auto lies = lie_with_others(matches[at], std::stoul(argument(4, "0")), random);
    for (const Habit habit : {Habit::kAlways, Habit::kNowAndThen, Habit::kOnce}) {
      ++tries;
      harmful += is_harmless(world, lies, habit, matches.size() == 1) ? 0 : 1;
    }
  }
  fmt::print("{} of {} tries did harm\n", harmful, tries);
  return harmful == 0 && tries > 0 ? 0 : 1;
}
