/** `messages.js` compiles it from the calls of `translate` that have placeholders. */
declare module "english-messages" {
  const catalog: import("./translate").Catalog;
  export default catalog;
}
