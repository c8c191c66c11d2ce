// Translates one statement of JavaScript to C, and refuses anything but:
//
// - numbers, `if`, `for`, `while`, and the operators and `Math` functions that are listed below;
// - variables and properties from outside the statement;
// - elements of typed arrays. A plain array is copied and read-only, and an element outside an array is NaN
//   instead of `undefined`;
// - calls of top-level functions, and of methods whose name is unique. If the receiver has another class, the
//   interpreter runs the statement.
//
// Every value is a double, and every call is inlined. A variable from outside the statement, or a chain of its
// properties, is an operand: JavaScript evaluates it once, before the kernel runs.

const COMPARISONS = { "<": "<", "<=": "<=", ">": ">", ">=": ">=", "===": "==", "!==": "!=" };
const INTEGER_OPERATIONS = {
  "&": (left, right) => `(to_int32(${left}) & to_int32(${right}))`,
  "|": (left, right) => `(to_int32(${left}) | to_int32(${right}))`,
  "^": (left, right) => `(to_int32(${left}) ^ to_int32(${right}))`,
  "<<": (left, right) => `(int32_t)((uint32_t)to_int32(${left}) << (to_int32(${right}) & 31))`,
  ">>": (left, right) => `(to_int32(${left}) >> (to_int32(${right}) & 31))`,
  ">>>": (left, right) => `((uint32_t)to_int32(${left}) >> (to_int32(${right}) & 31))`,
};
const MATH_FUNCTIONS = {
  abs: "fabs",
  fround: "round_to_float",
  max: "get_maximum",
  min: "get_minimum",
  sqrt: "sqrt",
};
const CONSTANTS = { Infinity: "INFINITY", NaN: "NAN" };

function refuse(node, reason = `does not support a ${node.type}`) {
  throw new Error(`a kernel ${reason}: ${node.toString().slice(0, 80)}`);
}

const isMember = (node) => node.isMemberExpression() || node.isOptionalMemberExpression();
const getIndex = (list, value) => (list.includes(value) ? list.indexOf(value) : list.push(value) - 1);

/** `node` is a Babel path. A `context` has the inlined function's `variables` by binding, and its `receiver`. */
export class Translator {
  numbers = []; // JavaScript expressions, as are the next four.
  arrays = [];
  assignedNumbers = new Set();
  assignedArrays = new Set();
  guards = new Set(); // Unless all hold, the interpreter must run the statement.
  #nameCount = 0;

  /** `methods` lists the program's methods by name. An operand in `mutableOperands` is copied and not aliased. */
  constructor(root, methods, mutableOperands) {
    Object.assign(this, { root, methods, mutableOperands });
    this.code = this.translateStatement(root, { variables: new Map(), receiver: "this" });
  }

  translateStatement(node, context) {
    const translate = (key) => (node.node[key] ? this.translateStatement(node.get(key), context) : "");
    const getTest = () => (node.node.test ? this.translateTest(node.get("test"), context) : "");
    const getValue = (key) => this.translateValue(node.get(key), context);
    switch (node.type) {
      case "BlockStatement":
        return `{\n${node.get("body").reduce((code, each) => code + this.translateStatement(each, context), "")}}\n`;
      case "LabeledStatement":
        return translate("body");
      case "VariableDeclaration":
        if (node.node.kind === "var") refuse(node, "needs let or const");
        return node
          .get("declarations")
          .map((each) => this.bindPattern(each.get("id"), context, each.get("init"), context))
          .join("");
      case "ExpressionStatement":
        return `(void)${getValue("expression")};\n`;
      case "IfStatement":
        return `if (${getTest()}) {${translate("consequent")}} else {${translate("alternate")}}\n`;
      case "WhileStatement":
        return `while (${getTest()}) {${translate("body")}}\n`;
      case "ForStatement": {
        const start = node.get("init").isExpression() ? `(void)${getValue("init")};` : translate("init");
        const update = node.node.update ? `(void)${getValue("update")}` : "";
        return `{${start} for (; ${getTest()}; ${update}) {${translate("body")}}}\n`;
      }
      case "BreakStatement":
      case "ContinueStatement": {
        const isInside = node.findParent((each) => each.isLoop() || each === this.root).isLoop();
        if (node.node.label || !isInside) refuse(node, "can leave only its own innermost loop");
        return node.isBreakStatement() ? "break;\n" : "continue;\n";
      }
      case "ReturnStatement":
        if (!context.result) refuse(node, "cannot return from its function");
        return `${context.result} = ${node.node.argument ? getValue("argument") : "NAN"}; goto ${context.result};\n`;
      default:
        refuse(node);
    }
  }

  /** Declare the variables of `pattern`, with the value of the expression `source`. */
  bindPattern(pattern, context, source, sourceContext) {
    if (pattern.isAssignmentPattern())
      return source
        ? this.bindPattern(pattern.get("left"), context, source, sourceContext)
        : this.bindPattern(pattern.get("left"), context, pattern.get("right"), context);
    const operand = source?.node && this.findOperand(source, sourceContext);
    if (operand) return this.bindOperand(pattern, context, operand);
    return this.bindLocal(
      pattern,
      context,
      source?.node ? this.translateValue(source, sourceContext) : "NAN",
    );
  }

  bindOperand(pattern, context, operand) {
    if (pattern.isObjectPattern())
      return pattern
        .get("properties")
        .map((each) => this.bindOperand(each.get("value"), context, `${operand}?.${each.node.key.name}`))
        .join("");
    const binding = pattern.isIdentifier() ? pattern.scope.getBinding(pattern.node.name) : refuse(pattern);
    if (!binding.constant || this.mutableOperands.has(operand))
      return this.bindLocal(pattern, context, this.getNumber(operand));
    context.variables.set(binding, { operand });
    return "";
  }

  bindLocal(pattern, context, value) {
    if (!pattern.isIdentifier()) refuse(pattern, "can destructure only an operand");
    const local = this.createName("local");
    context.variables.set(pattern.scope.getBinding(pattern.node.name), { local });
    return `double ${local} = ${value};\n`;
  }

  /** Return the JavaScript expression for `node`, if it is an operand. */
  findOperand(node, context) {
    if (node.isThisExpression()) return context.receiver;
    if (isMember(node)) {
      const object = !node.node.computed && this.findOperand(node.get("object"), context);
      return object ? `${object}?.${node.node.property.name}` : undefined;
    }
    if (!node.isIdentifier() || node.node.name in CONSTANTS) return undefined;
    const binding = node.scope.getBinding(node.node.name) ?? refuse(node, "cannot use a global variable");
    if (context.variables.has(binding)) return context.variables.get(binding).operand;
    if (this.root.scope.getBinding(node.node.name) !== binding)
      refuse(node, "shadows a variable that it needs");
    return node.node.name;
  }

  getNumber(operand) {
    return `numbers[${getIndex(this.numbers, operand)}]`;
  }

  getArray(node, context, isAssigned = false) {
    const operand = this.findOperand(node, context) ?? refuse(node, "can index only an operand");
    if (isAssigned) this.assignedArrays.add(operand);
    return `&arrays[${getIndex(this.arrays, operand)}]`;
  }

  /** The names of JavaScript variables differ between bundles, whose kernels must be equal. */
  createName(prefix) {
    return `${prefix}_${this.#nameCount++}`;
  }

  /** C leaves the order of evaluation open, so `combine` gets the names of variables. */
  evaluateInOrder(values, combine) {
    const names = values.map(() => this.createName("value"));
    const declarations = names.map((name, index) => `double ${name} = ${values[index]}; `);
    return `({ ${declarations.join("")}(double)(${combine(...names)}); })`;
  }

  translateTest(node, context) {
    const translate = (key) => this.translateTest(node.get(key), context);
    if (node.isLogicalExpression() && node.node.operator !== "??")
      return `(${translate("left")} ${node.node.operator} ${translate("right")})`;
    const operand = this.findOperand(node, context);
    // It may be an object, which no number represents.
    if (operand && !this.mutableOperands.has(operand)) return this.getNumber(`!!${operand}`);
    return `is_true(${this.translateValue(node, context)})`;
  }

  translateValue(node, context) {
    const translate = (key) => this.translateValue(node.get(key), context);
    const { operator } = node.node;
    const operand = this.findOperand(node, context);
    if (operand) return this.getNumber(operand);
    switch (node.type) {
      case "NumericLiteral":
      case "BooleanLiteral":
        return Number(node.node.value).toExponential();
      case "Identifier":
        return (
          CONSTANTS[node.node.name] ?? context.variables.get(node.scope.getBinding(node.node.name)).local
        );
      case "MemberExpression":
        return `read_element(${this.getArray(node.get("object"), context)}, ${translate("property")})`;
      case "UnaryExpression":
        if (operator === "!") return `(double)!${this.translateTest(node.get("argument"), context)}`;
        if (operator === "~") return `(double)~to_int32(${translate("argument")})`;
        return operator === "-" ? `(-${translate("argument")})` : refuse(node);
      case "BinaryExpression":
        return this.applyOperator(node, operator, translate("left"), translate("right"));
      case "LogicalExpression":
        return this.applyOperator(node, operator, translate("left"), translate("right"));
      case "ConditionalExpression":
        return `(${this.translateTest(node.get("test"), context)} ? ${translate("consequent")} : ${translate("alternate")})`;
      case "AssignmentExpression":
        return this.translateAssignment(node.get("left"), context, (previous, assign) => {
          if (operator === "=") return assign(translate("right"));
          return assign(this.applyOperator(node, operator.slice(0, -1), previous, translate("right")));
        });
      case "UpdateExpression":
        return this.translateAssignment(node.get("argument"), context, (previous, assign) =>
          this.evaluateInOrder([previous], (value) => {
            const updated = assign(`${value} ${operator[0]} 1`);
            return node.node.prefix ? updated : `(void)${updated}, ${value}`;
          }),
        );
      case "CallExpression":
        return this.translateCall(node, context);
      default:
        refuse(node);
    }
  }

  applyOperator(node, operator, left, right) {
    if (operator === "&&")
      return this.evaluateInOrder([left], (value) => `is_true(${value}) ? ${right} : ${value}`);
    if (operator === "||")
      return this.evaluateInOrder([left], (value) => `is_true(${value}) ? ${value} : ${right}`);
    const symbol = COMPARISONS[operator] ?? (["+", "-", "*", "/"].includes(operator) && operator);
    const combine = symbol ? (first, second) => `${first} ${symbol} ${second}` : INTEGER_OPERATIONS[operator];
    return this.evaluateInOrder([left, right], combine ?? refuse(node, `does not support ${operator}`));
  }

  /** `createCode` gets the target's value, and a function that assigns it. */
  translateAssignment(target, context, createCode) {
    if (target.node.computed) {
      const array = this.getArray(target.get("object"), context, true);
      return this.evaluateInOrder([this.translateValue(target.get("property"), context)], (index) =>
        createCode(
          `read_element(${array}, ${index})`,
          (value) => `write_element(${array}, ${index}, ${value})`,
        ),
      );
    }
    const operand = this.findOperand(target, context);
    if (operand) this.assignedNumbers.add(operand);
    const variable = this.translateValue(target, context);
    return createCode(variable, (value) => this.evaluateInOrder([value], (name) => `${variable} = ${name}`));
  }

  translateCall(node, context) {
    const [callee, sources] = [node.get("callee"), node.get("arguments")];
    const name = callee.node.property?.name;
    if (isMember(callee) && callee.node.object.name === "Math") {
      const values = sources.map((each) => this.translateValue(each, context));
      const functionName = MATH_FUNCTIONS[name] ?? refuse(callee);
      return this.evaluateInOrder(values, (...names) => `${functionName}(${names.join(", ")})`);
    }
    const [definition, receiver] = isMember(callee)
      ? this.findMethod(callee, context)
      : [this.findFunction(callee)];
    const inner = { variables: new Map(), receiver, result: this.createName("result") };
    const parameters = definition
      .get("params")
      .map((each, index) => this.bindPattern(each, inner, sources[index], context));
    const body = definition.get("body");
    const code = body.isExpression()
      ? `${inner.result} = ${this.translateValue(body, inner)};`
      : this.translateStatement(body, inner);
    return `({ double ${inner.result} = NAN;\n${parameters.join("")}${code} ${inner.result}: ${inner.result}; })`;
  }

  findMethod(callee, context) {
    const receiver = this.findOperand(callee.get("object"), context);
    const candidates = this.methods.get(callee.node.property.name) ?? [];
    if (!receiver || candidates.length !== 1)
      refuse(callee, "can call only an operand's method with a unique name");
    const classNode = candidates[0].parentPath.parentPath;
    const className = (classNode.parent.id ?? classNode.node.id).name;
    if (receiver !== "this")
      this.guards.add(`(${receiver} === undefined || ${receiver} instanceof ${className})`);
    return [candidates[0], receiver];
  }

  findFunction(callee) {
    const binding = callee.scope.getBinding(callee.node.name);
    const definition = binding?.path.isVariableDeclarator() ? binding.path.get("init") : binding?.path;
    if (!binding?.constant || !binding.scope.path.isProgram() || !definition.isFunction())
      refuse(callee, "can call only a top-level function");
    return definition;
  }
}
