#include <fmt/format.h>

#include "lab/check/record.h"

namespace lockstep::lab {

void audit_floods(const Record& record, Report& report, Breaches& breaches) {
  for (NodeIndex index = 0; index < record.world->size(); ++index) {
    const NodeSpec& node = record.world->nodes()[index];
    const auto audit = [&](Line line, std::string_view way, const Pressure& pressure) {
      report.most_offered_in_5s = std::max(report.most_offered_in_5s, pressure.most_offered);
      if (pressure.flooded_spells == 0) return;
      breaches.add({"flooded", node.name, pressure.flooded_spells, pressure.first_flooded,
                    fmt::format("line {} was offered up to {:.2f} times its rate {}, for {} s",
                                line, pressure.most_offered, way, kFloodLasts.count())});
    };
    for (Line line = 0; line < node.lines; ++line) {
      audit(line, "inwards", record.nodes[index].port.pressure_in.at(line));
      audit(line, "outwards", record.nodes[index].port.pressure_out.at(line));
    }
  }
}

}  // namespace lockstep::lab
