#include "core/feed/parity.h"

#include <isa-l/erasure_code.h>

#include <array>
#include <cmath>

namespace lockstep {
namespace {

using Term = ParityDecoder::Term;
using Equation = ParityDecoder::Equation;

constexpr size_t kMaxEquations = 1024;
constexpr size_t kMaxTerms = 512;

using MultiplyTable = std::array<std::uint8_t, 32>;

MultiplyTable& multiply_table(std::uint8_t factor) {
  static std::array<MultiplyTable, 256> tables = [] {
    std::array<MultiplyTable, 256> made{};
    for (size_t value = 0; value < made.size(); ++value) {
      auto coefficient = static_cast<std::uint8_t>(value);
      ec_init_tables(1, 1, &coefficient, made[value].data());
    }
    return made;
  }();
  return tables[factor];
}

std::uint8_t factor_of(const Equation& equation, Seq seq) {
  const auto term = std::ranges::lower_bound(equation.terms, seq, {}, &Term::seq);
  return term != equation.terms.end() && term->seq == seq ? term->factor : 0;
}

void add_equation(Equation& target, std::uint8_t factor, const Equation& other) {
  std::vector<Term> merged;
  merged.reserve(target.terms.size() + other.terms.size());
  auto own = target.terms.begin();
  for (const Term& term : other.terms) {
    for (; own != target.terms.end() && own->seq < term.seq; ++own) merged.push_back(*own);
    std::uint8_t sum = gf_mul(factor, term.factor);
    if (own != target.terms.end() && own->seq == term.seq) sum ^= (own++)->factor;
    if (sum != 0) merged.push_back({term.seq, sum});
  }
  merged.insert(merged.end(), own, target.terms.end());
  target.terms = std::move(merged);
  add_multiple(target.sum, factor, other.sum);
}

}  // namespace

std::uint8_t parity_coefficient(std::uint8_t row, size_t rank) {
  return gf_inv(static_cast<std::uint8_t>((row | kMaxParityRows) ^ rank));
}

void add_multiple(MutableBytes sum, std::uint8_t factor, ByteView symbol) {
  std::uint8_t* destination = sum.data();
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): ISA-L only reads its source.
  auto* source = const_cast<std::uint8_t*>(symbol.data());
  ec_encode_data_update(static_cast<int>(symbol.size()), 1, 1, 0, multiply_table(factor).data(),
                        source, &destination);
}

size_t parity_rows_needed(size_t members, double loss, double risk) {
  // The packets lost before `members` have arrived follow a negative binomial law.
  double exactly = std::pow(1 - loss, static_cast<double>(members));
  double at_most = exactly;
  size_t rows = 0;
  while (1 - at_most > risk && rows < kMaxParityRows) {
    exactly *= loss * static_cast<double>(members + rows) / static_cast<double>(rows + 1);
    at_most += exactly;
    ++rows;
  }
  return rows;
}

void ParityDecoder::add(Equation equation) {
  for (const Equation& known : equations_) {
    if (const std::uint8_t factor = factor_of(equation, known.terms.back().seq); factor != 0) {
      add_equation(equation, factor, known);
    }
  }
  if (equation.terms.empty() || equation.terms.size() > kMaxTerms ||
      equations_.size() >= kMaxEquations) {
    return;
  }

  Equation reduced{.sum = Bytes(equation.sum.size())};
  add_equation(reduced, gf_inv(equation.terms.back().factor), equation);
  for (Equation& known : equations_) {
    if (const std::uint8_t factor = factor_of(known, reduced.terms.back().seq); factor != 0) {
      add_equation(known, factor, reduced);
    }
  }
  equations_.push_back(std::move(reduced));
}

void ParityDecoder::substitute(Seq seq, ByteView symbol) {
  std::optional<Equation> lost_its_last;
  for (auto equation = equations_.begin(); equation != equations_.end();) {
    const std::uint8_t factor = factor_of(*equation, seq);
    const bool was_last = equation->terms.back().seq == seq;
    if (factor != 0) {
      add_multiple(equation->sum, factor, symbol);
      std::erase_if(equation->terms, [seq](const Term& term) { return term.seq == seq; });
    }
    if (was_last) {
      lost_its_last = std::move(*equation);
      equation = equations_.erase(equation);
    } else {
      ++equation;
    }
  }
  if (lost_its_last) add(std::move(*lost_its_last));
}

std::optional<Equation> ParityDecoder::take_solved() {
  const auto solved = std::ranges::find_if(
      equations_, [](const Equation& equation) { return equation.terms.size() == 1; });
  if (solved == equations_.end()) return std::nullopt;
  Equation taken = std::move(*solved);
  equations_.erase(solved);
  return taken;
}

bool ParityDecoder::covers(Seq seq) const {
  return std::ranges::any_of(
      equations_, [seq](const Equation& equation) { return equation.terms.back().seq == seq; });
}

void ParityDecoder::drop_before(Seq seq) {
  std::erase_if(equations_,
                [seq](const Equation& equation) { return equation.terms.front().seq < seq; });
}

}  // namespace lockstep
