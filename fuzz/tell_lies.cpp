// Tries each lie by itself on a running cluster, and lists those that cost an honest node anything.
//
//   tell_lies PLACE [PATTERN [STRIDE [SEED]]]
//
// PLACE is the liar's: edge, main, backup or measured. Of the lies whose names match PATTERN, every
// STRIDEth is tried: once, and for a while. Each try runs in a copy of one process, so it starts
// from the same state, replays alone, and may crash. If one lie is tried, its logs are shown.

#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <regex>

#include "core/link/message_type.h"
#include "lab/intruders/liar.h"

namespace {

using namespace lockstep;
using namespace lockstep::test;

bool is_harmless(LiarsCluster& world, const Lie& lie, bool only_once, bool shows_logs) {
  const std::string name = lie.name() + (only_once ? " once" : "");
  std::fflush(stdout);
  if (fork() == 0) {
    // A clock is moved slowly.
    const Duration span = channel_of(lie.type) == Channel::kClock ? 8s : 2s;
    world.liar->tell_for(only_once ? 500ms : span, lie, only_once);
    world.settle();
    const std::string harm = world.harm();
    if (!harm.empty()) fmt::print("{}: {}\n", name, harm);
    if (shows_logs) fmt::print("{}", world.logs());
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
    fmt::print(stderr, "Usage: tell_lies edge|main|backup|measured [PATTERN [STRIDE [SEED]]]\n");
    return 2;
  }
  const std::regex pattern(argument(1, ""));
  std::vector<Lie> lies = every_lie();
  std::erase_if(lies, [&](const Lie& lie) { return !std::regex_search(lie.name(), pattern); });
  const size_t stride = std::max(1UL, std::stoul(argument(2, "1")));

  LiarsCluster world(static_cast<Place>(place - kPlaceNames.begin()), std::stoul(argument(3, "1")));
  int tries = 0;
  int harmful = 0;
  for (size_t index = 0; index < lies.size(); index += stride) {
    for (const bool only_once : {false, true}) {
      if (only_once && lies[index].twist == Twist::kStale) continue;
      ++tries;
      harmful += is_harmless(world, lies[index], only_once, lies.size() == 1) ? 0 : 1;
    }
  }
  fmt::print("{} of {} tries did harm, from {} lies\n", harmful, tries, lies.size());
  return harmful == 0 && tries > 0 ? 0 : 1;
}
