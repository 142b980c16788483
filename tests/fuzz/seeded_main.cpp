// Stands in for libFuzzer with the same random inputs on every run: NAME_fuzz [INPUTS [SEED]]

#include <sys/time.h>

#include <span>
#include <string>

#include "tests/fuzz/target.h"

int main(int argc, char** argv) {
  const std::span arguments(argv, argc);
  const std::uint64_t inputs = argc > 1 ? std::stoull(arguments[1]) : 1000;
  lockstep::Random random(argc > 2 ? std::stoull(arguments[2]) : 1);
  for (std::uint64_t done = 0; done < inputs; ++done) {
    lockstep::Bytes input(random.below(random.chance(0.9) ? 300 : 4000));
    for (std::uint8_t& byte : input) byte = random.next();
    // An input that hangs ends the run with SIGPROF. A busy machine uses none of this time up.
    const itimerval limit{.it_value = {.tv_sec = 20}};
    setitimer(ITIMER_PROF, &limit, nullptr);
    LLVMFuzzerTestOneInput(input.data(), input.size());
  }
}
