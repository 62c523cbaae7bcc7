import js from "@eslint/js";

export default [
  js.configs.recommended,
  // tsc reports undefined names, with knowledge of the browser's globals.
  { rules: { "no-undef": "off", eqeqeq: "error", "prefer-const": "error" } },
];
