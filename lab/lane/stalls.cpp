#include "lab/lane/stalls.h"

#include <array>
#include <random>

#include "lab/lane/processors.h"

namespace lockstep::lab {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// Each length is drawn evenly from nothing to twice its mean.
struct Spell {
  Clock::duration mean_stall;
  Clock::duration mean_run;
  bool is_together;
};

/// On the true clock each of these has failed sound code. See journal/steady-clock.md.
constexpr std::array kSpells{Spell{25ms, 30ms, true}, Spell{400ms, 800ms, true},
                             Spell{150ms, 600ms, false}};
constexpr Clock::duration kSpellLasts = 3s;

void suffer(const Spell& spell, Clock::time_point from, std::minstd_rand random,
            const std::stop_token& stop) {
  const auto draw = [&](Clock::duration mean) {
    return Clock::duration{std::uniform_int_distribution<Clock::rep>(0, 2 * mean.count())(random)};
  };
  const Clock::time_point end = from + kSpellLasts;
  for (auto at = from + draw(spell.mean_run); at < end; at += draw(spell.mean_run)) {
    std::this_thread::sleep_until(at);
    at = std::min(at + draw(spell.mean_stall), end);
    while (Clock::now() < at && !stop.stop_requested()) {
    }
    if (stop.stop_requested()) return;
  }
}

}  // namespace

std::vector<std::jthread> stall_processors() {
  const auto stall = [began = Clock::now()](const std::stop_token& stop, size_t index) {
    for (size_t turn = 0; !stop.stop_requested(); ++turn) {
      const Spell& spell = kSpells[turn % kSpells.size()];
      std::seed_seq seed{turn, spell.is_together ? 0 : index};
      suffer(spell, began + (static_cast<int>(turn) * kSpellLasts), std::minstd_rand(seed), stop);
    }
  };
  return on_each_processor(kStallPriority, stall);
}

}  // namespace lockstep::lab
