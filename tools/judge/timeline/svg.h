#pragma once

#include <string>
#include <string_view>

namespace tenure::judge::timeline {

// Collects SVG elements. Every text is escaped here.
class Svg {
 public:
  // A generous guess, since the viewer chooses the font.
  static double width_of(std::string_view text);
  // Cuts the text short, with an ellipsis, if it is wider.
  static std::string fitted(std::string_view text, double width);

  void box(double x, double y, double width, double height, std::string_view fill,
           std::string_view tooltip = "");
  // `data` is drawn with its origin at x, y.
  void path(double x, double y, std::string_view data, std::string_view attributes,
            std::string_view tooltip = "");
  // `y` is the text's middle.
  void text(double x, double y, std::string_view words, std::string_view attributes = "");
  void append(const Svg& other) { body_ += other.body_; }

  std::string document(double width, double height, std::string_view title) const;

 private:
  void end(std::string_view element, std::string_view tooltip);

  std::string body_;
};

}  // namespace tenure::judge::timeline
