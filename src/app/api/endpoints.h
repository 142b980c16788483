#pragma once

// Every request that the API takes. Routing, roles, the checking of fields and the OpenAPI
// description all follow from this one table.

#include "app/api/call.h"

namespace lockstep {

struct ApiEndpoint {
  /// From the widest circle to the narrowest.
  enum class Access : std::uint8_t { kAnyToken, kOperator, kOperatorOfAllFeeds, kAdministrator };

  std::string_view method;
  /// Its path is this, after kApiPrefix.
  std::string_view name;
  Access access;
  const char* summary;
  std::vector<ApiField> fields;
  std::function<HttpResponse(const ApiCall&)> answer;
  /// The name of its answer's schema, in schemas.json.
  const char* schema = "Done";
  size_t longest_body = 256 * 1024;

  [[nodiscard]] bool admits(const ApiToken& token) const;
  /// Such as "an administrator's token".
  [[nodiscard]] const char* needed_token() const;
};

inline constexpr std::string_view kApiPrefix = "/v1/";

const std::vector<ApiEndpoint>& api_endpoints();

/// In OpenAPI 3.1.
Json api_description();

}  // namespace lockstep
