#include <fmt/format.h>

#include "app/api/built_in.h"
#include "app/api/endpoints.h"

namespace lockstep {
namespace {

Json json_content(const Json& schema) { return {{"application/json", {{"schema", schema}}}}; }

Json response_json(const char* description, const std::string& schema) {
  return {{"description", description},
          {"content", json_content({{"$ref", "#/components/schemas/" + schema}})}};
}

Json schema_of(const ApiField& field) {
  Json schema = Json::parse(field.kind->schema);
  schema["description"] = field.help;
  if (!field.choices.empty()) schema["enum"] = field.choices;
  return schema;
}

Json parameters_json(const ApiEndpoint& endpoint) {
  Json parameters = Json::array();
  for (const ApiField& field : endpoint.fields) {
    parameters.push_back({{"name", field.name},
                          {"in", "query"},
                          {"required", field.is_required},
                          {"schema", schema_of(field)}});
  }
  return parameters;
}

Json body_json(const ApiEndpoint& endpoint) {
  Json schema{{"type", "object"}, {"additionalProperties", false}, {"properties", Json::object()}};
  for (const ApiField& field : endpoint.fields) {
    schema["properties"][field.name] = schema_of(field);
    if (field.is_required) schema["required"].push_back(field.name);
  }
  return {{"description", fmt::format("At most {} bytes", endpoint.longest_body)},
          {"required", schema.contains("required")},
          {"content", json_content(schema)}};
}

Json operation_json(const ApiEndpoint& endpoint, std::string_view method) {
  Json done = response_json("Done", endpoint.schema);
  const auto offers_csv = [](const ApiField& field) {
    return std::ranges::count(field.choices, "csv") > 0;
  };
  if (std::ranges::any_of(endpoint.fields, offers_csv))
    done["content"]["text/csv"] = {{"schema", {{"type", "string"}}}};
  Json operation{
      {"operationId", fmt::format("{}-{}", method, endpoint.name)},
      {"summary", endpoint.summary},
      {"description", fmt::format("It needs {}.", endpoint.needed_token())},
      {"responses",
       {{"200", done},
        {"4XX", response_json("Refused. Nothing was changed", "Failure")},
        {"5XX", response_json("Not done. The outcome says whether anything may have changed",
                              "Failure")}}}};
  if (method == "get") {
    operation["parameters"] = parameters_json(endpoint);
  } else {
    operation["requestBody"] = body_json(endpoint);
  }
  return operation;
}

}  // namespace

Json api_description() {
  Json paths;
  for (const ApiEndpoint& endpoint : api_endpoints()) {
    const char* method = endpoint.method == "GET" ? "get" : "post";
    paths[fmt::format("{}{}", kApiPrefix, endpoint.name)][method] =
        operation_json(endpoint, method);
  }
  return {
      {"openapi", "3.1.0"},
      {"info",
       {{"title", "Lockstep"},
        {"version", LOCKSTEP_VERSION},
        {"description", "Answers may gain keys in later releases. Null means none, or unknown."}}},
      {"servers", Json::array({{{"url", "/"}}})},
      {"security", Json::array({{{"token", Json::array()}}})},
      {"paths", paths},
      {"components",
       {{"securitySchemes", {{"token", {{"type", "http"}, {"scheme", "bearer"}}}}},
        {"schemas", Json::parse(built_in_file("schemas.json").value())}}}};
}

}  // namespace lockstep
