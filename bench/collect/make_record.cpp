// make-record FOLDER SITES MINUTES
//
// Writes a source's record of one made-up match, named `final`, on which to time `lockstep report`.
// Each site has one output, and loses one in a hundred of its periods.

#include <fmt/core.h>

#include "app/record/as_run_writer.h"
#include "core/base/random.h"

namespace lockstep {
namespace {

constexpr UtcTime kKickOff{1'700'000'000s};
constexpr std::uint64_t kFramesInAPeriod = kEntryPeriod / 20ms;

Entry entry_of(std::string_view kind, int period) {
  return {.kind = std::string(kind),
          .from = kKickOff + (period * kEntryPeriod),
          .to = kKickOff + ((period + 1) * kEntryPeriod),
          .epoch = 1,
          .first = period * kFramesInAPeriod,
          .last = ((period + 1) * kFramesInAPeriod) - 1,
          .frames = kFramesInAPeriod,
          .dating = {1, kKickOff.time_since_epoch()}};
}

void write_record(const char* folder, int sites, Duration length) {
  const Authority authority{"cup", digest_of(bytes_of("authority"))};
  AsRunWriter writer(
      folder, authority.admit("main", Role::kSource, digest_of(bytes_of("main")), {}, kKickOff));
  std::map<std::string, std::uint64_t> numbers;
  const auto add = [&](const std::string& node, Role role, const Entry& entry) {
    while (writer.is_behind()) std::this_thread::sleep_for(10ms);
    writer.add({"cup", node, role == Role::kEdge ? node : "", role, 1, numbers[node]++, entry});
  };
  Entry match = entry_of(kMatchEntry, 0);
  match.subject = "final";
  match.to = kKickOff + length;
  add("main", Role::kSource, match);
  Random random(1);
  for (int period = 0; period < length / kEntryPeriod; ++period) {
    add("main", Role::kSource, entry_of(kOnAirEntry, period));
    for (int site = 0; site < sites; ++site) {
      Entry entry = entry_of(random.chance(0.01) ? kGapEntry : kPlayedEntry, period);
      for (const char* output : {"", "udp://239.1.1.1:6000"}) {
        entry.output = output;
        add(fmt::format("edge-{}", site), Role::kEdge, entry);
      }
    }
  }
}

}  // namespace
}  // namespace lockstep

int main(int count, char** words) {
  if (count != 4) {
    fmt::print(stderr, "usage: make-record FOLDER SITES MINUTES\n");
    return 2;
  }
  lockstep::write_record(words[1], std::stoi(words[2]), std::chrono::minutes(std::stoi(words[3])));
}
