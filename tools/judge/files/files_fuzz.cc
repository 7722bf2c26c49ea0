// The input is a workload, then a form feed, then a history.

#include <cstdlib>
#include <sstream>

#include "judge/files/json_text.h"
#include "judge/report/report.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tenure::judge;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const size_t split = input.find('\f');
  const auto workload = parse_workload(input.substr(0, split));
  const auto history = parse_history(input.substr(split + 1));

  if (workload) {
    std::ostringstream text;
    write_workload(*workload, text);
    if (!parse_workload(text.str())) std::abort();
  }
  if (!history) return 0;
  const Verdict verdict = check(*history, workload ? &*workload : nullptr);
  describe(verdict);
  if (workload) summarize(make_report(*workload, *history, verdict));
  return 0;
}
