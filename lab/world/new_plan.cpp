#include "lab/world/new_plan.h"

#include "core/control/part.h"
#include "core/control/rules.h"

namespace lockstep::lab {

Change new_plan(const World& world, const Fault& plan, const FactMap& facts, UtcTime date,
                const std::function<Bytes(NodeIndex, const Credentials&)>& part_of) {
  const UtcTime version = date + (plan.begin - kNodesStart);
  Rights table = table_in(facts).value_or(Rights::open_to_all());
  table.applied_at = version;
  Change change{.summary = "the plan is applied",
                .date = version,
                .edits = edits_for_table(facts, facts_of(table),
                                         {next_serial(facts, version), "the admitting key"})};
  for (NodeIndex node = 0; node < world.size(); ++node) {
    const Credentials key = world.credentials(node, date);
    const auto pages = seal_part(part_of(node, key), key.certificate,
                                 world.secret("part", node, plan.id), world.authority(), version);
    std::ranges::move(edits_for_part(key.certificate.name, pages),
                      std::back_inserter(change.edits));
  }
  return change;
}

}  // namespace lockstep::lab
