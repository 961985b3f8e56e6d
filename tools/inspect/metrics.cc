#include "inspect/metrics.h"

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <cmath>

#include "base/foreign_files.h"

namespace halyard::inspect {
namespace {

struct MetricInfo {
  std::string_view name;
  std::string_view help;
  double Metrics::*field;
};

#define HALYARD_ROW(name, help) MetricInfo{#name, help, &Metrics::name},
constexpr std::array kMetricTable{HALYARD_METRICS(HALYARD_ROW)};
#undef HALYARD_ROW

Json metric_in_json(double value) {
  if (!std::isfinite(value) || value < 0) return {};
  return value < 0x1p63 && value == std::floor(value) ? Json(static_cast<uint64_t>(value)) : Json(value);
}

}  // namespace

std::string exposition_of(const Metrics& metrics) {
  std::string text;
  for (const auto& [name, help, field] : kMetricTable)
    if (!std::isnan(metrics.*field))
      text += fmt::format("# HELP halyard_{0} {1}\n# TYPE halyard_{0} {2}\nhalyard_{0} {3}\n", name, help,
                          name.ends_with("_total") ? "counter" : "gauge", metrics.*field);
  return text;
}

Json metrics_in_json(pid_t launcher) {
  Json json;
  search_for_memory_file(launcher, Metrics::kFileName, Mapping::Access::kRead, [&](const std::string&, const Fd& file) {
    Metrics metrics;
    if (pread(file.get(), &metrics, sizeof metrics, 0) != sizeof metrics) return false;
    json = Json::object();
    for (const MetricInfo& each : kMetricTable) json.set(each.name, metric_in_json(metrics.*each.field));
    return true;
  });
  return json;
}

}  // namespace halyard::inspect
