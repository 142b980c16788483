#include "app/api/fields.h"

#include <fmt/format.h>

#include <cmath>
#include <ranges>
#include <set>

#include "app/api/failure.h"
#include "core/base/utc_text.h"
#include "core/control/rights.h"

namespace lockstep {
namespace {

[[noreturn]] void refuse(const std::string& why) { throw ApiFailure(ApiFailure::kBadRequest, why); }

bool is_name(const Json& value) {
  return value.is_string() && is_valid_name(value.get<std::string>());
}
bool is_name_or_all(const Json& value) { return value == kEvery || is_name(value); }

/// To a JSON schema, 5.0 is an integer.
bool is_whole_number(const Json& value) {
  if (!value.is_number_float()) return value.is_number_unsigned() && value != 0;
  const double number = value;
  return number >= 1 && number <= 0x1p53 && number == std::floor(number);
}

template <bool (*Accepts)(const Json&)>
bool is_list_of(const Json& value) {
  return value.is_array() && !value.empty() && std::ranges::all_of(value, Accepts);
}

/// A field that is ignored or overwritten could turn a narrow order into a wide one.
class FieldFinder {
 public:
  explicit FieldFinder(std::span<const ApiField> fields) : fields_(fields) {}

  const ApiField& take(const std::string& name) {
    if (!taken_.insert(name).second) refuse(name + " is given twice");
    const auto found = std::ranges::find(fields_, name, &ApiField::name);
    if (found != fields_.end()) return *found;
    if (fields_.empty()) refuse("this request takes no fields");
    refuse(fmt::format("there is no field {:.48}; there are {}", name,
                       fmt::join(std::views::transform(fields_, &ApiField::name), ", ")));
  }

 private:
  std::span<const ApiField> fields_;
  std::set<std::string> taken_;
};

Json read_query(const HttpRequest& request, FieldFinder fields) {
  Json given = Json::object();
  for (const auto pair : std::views::split(request.query, '&')) {
    if (pair.empty()) continue;
    const ApiField& known = fields.take({pair.begin(), std::ranges::find(pair, '=')});
    const std::string value = request.parameter(known.name).value();
    const bool is_number =
        known.kind == &field::kNumber && value.find_first_not_of("0123456789") == std::string::npos;
    given[known.name] = is_number ? Json::parse(value, nullptr, false) : Json(value);
  }
  return given;
}

Json read_body(const HttpRequest& request, FieldFinder fields) {
  if (!request.query.empty()) refuse("a POST has its fields in a JSON body, and no query");
  // Refusing as it parses keeps a deep or wide document from costing stack or time.
  const auto check = [&](int depth, Json::parse_event_t event, const Json& parsed) {
    if (depth > 2 || (depth > 0 && event == Json::parse_event_t::object_start))
      refuse("a field holds one value, or a list of names");
    if (event == Json::parse_event_t::key) fields.take(parsed);
    return true;
  };
  Json given = request.body.empty() ? Json::object() : Json::parse(request.body, check, false);
  if (!given.is_object()) refuse("the body must be a JSON object");
  return given;
}

}  // namespace

namespace field {

const FieldKind kName{R"({"$ref": "#/components/schemas/Name"})",
                      "a name of up to 48 letters, digits, dots, dashes and underscores", is_name};
const FieldKind kNames{
    R"({"type": "array", "minItems": 1, "items": {"$ref": "#/components/schemas/Name"}})",
    R"(a list of names, such as ["oslo"])", is_list_of<is_name>};
const FieldKind kNamesOrAll{
    R"({"type": "array", "minItems": 1, "items": {"$ref": "#/components/schemas/NameOrAll"}})",
    R"(a list of names, or ["*"] for all)", is_list_of<is_name_or_all>};
const FieldKind kDate{
    R"({"$ref": "#/components/schemas/Date"})", "a date, such as 2027-06-14T19:00:00Z",
    [](const Json& value) { return value.is_string() && parse_date(value.get<std::string>()); }};
const FieldKind kText{R"({"type": "string", "minLength": 1})", "text", [](const Json& value) {
                        return value.is_string() && !value.get<std::string>().empty();
                      }};
const FieldKind kFlag{R"({"type": "boolean"})", "true or false",
                      [](const Json& value) { return value.is_boolean(); }};
const FieldKind kNumber{R"({"type": "integer", "minimum": 1})", "a whole number, from 1",
                        is_whole_number};
const FieldKind kEntry{
    R"({"type": "integer", "minimum": 0})", "the `entry` of an answer",
    [](const Json& value) { return (value.is_number() && value == 0) || is_whole_number(value); }};

}  // namespace field

Json arguments_of(const HttpRequest& request, std::span<const ApiField> fields) {
  Json given = (request.method == "POST" ? read_body : read_query)(request, FieldFinder(fields));
  for (const ApiField& known : fields) {
    const auto value = given.find(known.name);
    if (value == given.end()) {
      if (known.is_required) refuse(fmt::format("{} is missing", known.name));
    } else if (!known.kind->accepts(*value)) {
      refuse(fmt::format("{} must be {}", known.name, known.kind->expected));
    } else if (!known.choices.empty() &&
               std::ranges::count(known.choices, value->get<std::string>()) == 0) {
      refuse(fmt::format("{} must be one of {}", known.name, fmt::join(known.choices, ", ")));
    }
  }
  return given;
}

std::optional<UtcTime> parse_date(std::string_view text) {
  // RFC 3339 allows small letters.
  std::string capitals(text);
  std::ranges::replace(capitals, 't', 'T');
  std::ranges::replace(capitals, 'z', 'Z');
  text = capitals;
  const size_t sign = text.find_first_of("+-", text.find('T'));
  if (sign == std::string_view::npos) return parse_utc(text);
  const std::optional<UtcTime> local = parse_utc(text.substr(0, sign));
  const std::optional<UtcTime> offset =
      parse_utc(fmt::format("2000-01-01T{}:00", text.substr(sign + 1)));
  if (!local || !offset) return std::nullopt;
  const Duration ahead = offset->time_since_epoch() % 24h;
  return text[sign] == '+' ? *local - ahead : *local + ahead;
}

}  // namespace lockstep
