// judge-gaps FPS INPUT_MS LOG...: the GapJudge, for tests that are scripts. It watches the machine
// until its standard input ends, and then fails if the edges' logs hold a gap that no stall
// excuses. INPUT_MS is the latency of the link from the encoder to the source.

#include <fmt/core.h>

#include <iostream>
#include <span>

#include "lab/excuses/gap_judge.h"
#include "os/net/test_helpers.h"

int main(int argc, char** argv) try {
  const std::vector<std::string> words(argv + 1, argv + argc);
  lockstep::lab::Cadence cadence{lockstep::from_seconds(1 / std::stod(words.at(0)))};
  // A stall holds frames up at the source, and also those that the encoder has yet to send it.
  cadence.latencies.push_back(cadence.latencies.front() +
                              std::chrono::milliseconds(std::stoi(words.at(1))));
  lockstep::lab::GapJudge judge;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());

  bool clean = true;
  for (const std::string& path : std::span(words).subspan(2)) {
    if (!std::filesystem::exists(path)) throw std::runtime_error("there is no " + path);
    const auto missed = judge.judge(lockstep::text_in(path), cadence);
    fmt::print("{}: the machine's own stalls cost {} frames\n", path, missed.excused);
    for (const std::string& line : missed.unexcused) fmt::print("no excuse for {}\n", line);
    clean = clean && missed.unexcused.empty();
  }
  return clean ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << "judge-gaps: " << error.what() << '\n';
  return 2;
}
