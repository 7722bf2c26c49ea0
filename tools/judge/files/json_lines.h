#pragma once

// Reads JSON Lines, and says in plain words what is wrong with a line.

#include <simdjson.h>

#include <cerrno>
#include <concepts>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <functional>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "judge/files/names.h"

namespace tenure::judge {

using Element = simdjson::dom::element;

inline constexpr double kMostSeconds = 1e9;

// The fields of one object. Only the first problem is kept, so callers read on and ask once.
class Fields {
 public:
  explicit Fields(simdjson::dom::object object);

  // A null counts as absent.
  std::optional<Element> take(std::string_view key);
  std::optional<Element> take_required(std::string_view key);

  template <typename T>
  void optional(std::string_view key, T& into) {
    if (auto value = take(key)) convert(key, *value, into);
  }

  template <typename T>
  void required(std::string_view key, T& into) {
    if (auto value = take_required(key)) convert(key, *value, into);
  }

  void convert(std::string_view key, Element value, bool& into);
  void convert(std::string_view key, Element value, double& into);
  void convert(std::string_view key, Element value, Duration& into);
  void convert(std::string_view key, Element value, std::string& into);

  template <std::unsigned_integral T>
  void convert(std::string_view key, Element value, T& into) {
    into = whole_number(key, value, std::numeric_limits<T>::max());
  }

  template <typename Enum>
    requires std::is_enum_v<Enum>
  void convert(std::string_view key, Element value, Enum& into) {
    into = static_cast<Enum>(choice(key, value, kNames<Enum>));
  }

  template <typename T>
  void convert(std::string_view key, Element value, std::optional<T>& into) {
    convert(key, value, into.emplace());
  }

  template <typename T>
  void convert(std::string_view key, Element value, std::vector<T>& into) {
    simdjson::dom::array list;
    if (value.get(list)) return expected(key, "a list", value);
    into.reserve(list.size());
    for (Element item : list) convert(key, item, into.emplace_back());
  }

  // The place of `value` among `choices`.
  size_t choice(std::string_view key, Element value, std::span<const std::string_view> choices);

  // Reads the object in `value` with `read`, and refuses fields that it does not take.
  void nested(std::string_view key, Element value, const std::function<void(Fields&)>& read);

  // Refuses the fields that nobody took. That outranks a missing field: it is often its
  // misspelling.
  void refuse_the_rest(std::string_view owner);

  void expected(std::string_view key, std::string_view kind, Element found);

  template <typename... Args>
  void fail(fmt::format_string<Args...> format, Args&&... args) {
    if (ok()) problem_ = fmt::format(format, std::forward<Args>(args)...);
  }

  bool ok() const { return problem_.empty(); }
  const std::string& problem() const { return problem_; }

 private:
  struct Member {
    std::string_view key;
    Element value;
    bool taken = false;
  };

  uint64_t whole_number(std::string_view key, Element value, uint64_t most);

  std::vector<Member> members_;
  std::string problem_;
  bool problem_is_absence_ = false;
};

// Calls `read` for each line that is not blank, until one has a problem.
Result<> for_each_line(std::istream& in, const std::function<void(Line, Fields&)>& read);

// Puts the file's name before any error.
template <typename T>
Result<T> read_file(const std::filesystem::path& file, Result<T> (*parse)(std::istream&)) {
  std::ifstream in(file);
  Result<T> parsed = in ? parse(in) : failure("{}", std::strerror(errno));
  if (!parsed) return failure("{}: {}", file.string(), parsed.error());
  return parsed;
}

}  // namespace tenure::judge
