#include "core/control/known_operators.h"

#include "core/control/fact_keys.h"

namespace lockstep {
namespace {

/// The name in the key follows.
constexpr std::string_view kOperator = "operator/";

}  // namespace

std::vector<Edit> edits_for_operators(const FactMap& facts, std::span<const Certificate> keys) {
  FactMap wanted;
  for (const Certificate& key : keys) wanted.set(fact::key(kOperator, key.name), key);
  return facts.edits_towards(wanted, kOperator);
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
