#include "core/control/known_operators.h"

#include "core/control/fact_keys.h"

namespace lockstep {
namespace {

/// The name in the key follows.
constexpr std::string_view kOperator = "operator/";
/// The date of that list, by the clock that dates the keys.
constexpr std::string_view kListedAt = "operators-listed";

}  // namespace

std::vector<Edit> edits_for_operators(const FactMap& facts, std::span<const Certificate> keys,
                                      UtcTime date) {
  FactMap wanted;
  for (const Certificate& key : keys) wanted.set(fact::key(kOperator, key.name), key);
  std::vector<Edit> edits = facts.edits_towards(wanted, kOperator);
  edits.push_back({std::string(kListedAt), pack(date)});
  return edits;
}

bool is_left_out_of_operators(const Certificate& key, const FactMap& facts) {
  return is_operator(key.name) && !facts.contains(fact::key(kOperator, key.name)) &&
         key.issued < facts.get<UtcTime>(kListedAt).value_or(UtcTime::min());
}

std::map<std::string, Certificate> known_operators(const DecisionLog& log,
                                                   const PublicKey& authority,
                                                   const RevocationSet& revoked) {
  std::map<std::string, Certificate> known;
  const auto add = [&](const std::optional<Certificate>& key) {
    if (!key || !is_operator(key->name) || revoked.covers(key->name, key->issued)) return;
    const auto held = known.find(key->name);
    if ((held == known.end() || held->second.issued < key->issued) && key->is_signed_by(authority))
      known[key->name] = *key;
  };
  for (const auto& [name, value] : log.facts().under(kOperator)) add(unpack<Certificate>(*value));
  for (const SignedEntry& entry : log.entries()) add(entry.author);
  return known;
}

}  // namespace lockstep
