#pragma once

// What a request may hold. One list of fields both checks the request and describes it.

#include <span>

#include "app/record/json.h"
#include "os/http/message.h"

namespace lockstep {

struct FieldKind {
  /// In JSON Schema.
  const char* schema;
  /// Completes "FIELD must be ...".
  const char* expected;
  bool (*accepts)(const Json&);
};

namespace field {

extern const FieldKind kName;
extern const FieldKind kNames;
/// Any of them may be "*".
extern const FieldKind kNamesOrAll;
extern const FieldKind kDate;
extern const FieldKind kText;
extern const FieldKind kFlag;
/// From 1.
extern const FieldKind kNumber;
/// From 0, which is an empty log's.
extern const FieldKind kEntry;

}  // namespace field

struct ApiField {
  const char* name;
  const FieldKind* kind;
  const char* help;
  bool is_required = false;
  /// If there are any, it must be one of them.
  std::vector<std::string> choices;
};

/// An object, from the query of a GET or the body of a POST. Throws ApiFailure unless it fits
/// `fields`.
Json arguments_of(const HttpRequest& request, std::span<const ApiField> fields);

/// It takes an offset from UTC too, since that is how other programs write dates.
std::optional<UtcTime> parse_date(std::string_view text);

}  // namespace lockstep
