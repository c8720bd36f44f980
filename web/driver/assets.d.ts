declare module "*.wasm" {
  /** URL of the file, relative to the bundle. */
  const url: string;
  export default url;
}
